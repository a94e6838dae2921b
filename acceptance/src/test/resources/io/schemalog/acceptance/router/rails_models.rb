# Usage: ruby rails_models.rb OPTION_FILE
# Connects with Active Record's default settings, and writes and reads a model.
require "active_record"

options = File.readlines(ARGV[0], chomp: true).grep(/=/).to_h { |line| line.split("=", 2) }
ActiveRecord::Base.establish_connection(
  adapter: "mysql2", encoding: "utf8mb4", database: "orders", username: options["user"],
  **options.slice("host", "port", "password").symbolize_keys
)

class Note < ActiveRecord::Base
  self.table_name = "note"
end

note = Note.create!(body: "draft")
note.update!(body: "rails")
puts Note.find(note.id).body
