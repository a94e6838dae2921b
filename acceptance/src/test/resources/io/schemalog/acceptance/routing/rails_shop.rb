# Usage: ruby rails_shop.rb PORT PASSWORD DIRECTORY TRANSACTION_MODE
# Migrates sharded and unsharded models with Active Record, uses them, dumps the schema, and
# migrates back. Prints the number of statements. Any failed statement ends the script.
require "active_record"
require "stringio"

ActiveRecord::Base.establish_connection(
  adapter: "mysql2", encoding: "utf8mb4", database: "orders", username: "owner",
  host: "127.0.0.1", port: ARGV[0].to_i, password: ARGV[1]
)
ActiveRecord::Migration.verbose = false
statement_count = 0
ActiveSupport::Notifications.subscribe("sql.active_record") { statement_count += 1 }

def check(actual, expected)
  raise "expected #{expected.inspect}, got #{actual.inspect}" unless actual == expected
end

File.write("#{ARGV[2]}/1_create_stores.rb", <<~RUBY)
  class CreateStores < ActiveRecord::Migration[6.1]
    def change
      create_table(:plans) { |t| t.string :name, index: { unique: true }; t.timestamps }
      create_table(:local_jobs) { |t| t.json :arguments; t.timestamps }
      create_table(:stores) { |t| t.string :name; t.references :plan, foreign_key: true; t.timestamps }
      create_table :products do |t|
        t.references :store, null: false, foreign_key: { on_delete: :cascade }
        t.string :title
        t.integer :lock_version, default: 0
      end
    end
  end
RUBY
File.write("#{ARGV[2]}/2_add_prices.rb", <<~RUBY)
  class AddPrices < ActiveRecord::Migration[6.1]
    def change
      add_column :products, :price, :decimal, precision: 8, scale: 2, default: 1
      rename_column :products, :title, :name
      change_column_null :products, :name, false, "none"
      add_index :products, [:store_id, :name], unique: true
    end
  end
RUBY
migrations = ActiveRecord::MigrationContext.new(ARGV[2], ActiveRecord::SchemaMigration)
migrations.migrate

class Plan < ActiveRecord::Base; end
class LocalJob < ActiveRecord::Base; end

class Store < ActiveRecord::Base
  belongs_to :plan
  has_many :products
end

class Product < ActiveRecord::Base
  belongs_to :store, touch: true
  validates :name, uniqueness: { scope: :store_id }
end

is_multi_mode = ARGV[3] == "multi"
unless is_multi_mode
  (0..1).each do |shard|
    Mysql2::Client.new(database: "orders:#{shard}", username: "owner", host: "127.0.0.1", port: ARGV[0].to_i, password: ARGV[1])
      .query("INSERT INTO plans VALUES (1, 'basic', '2020-01-01', '2020-01-01')")
  end
end
plan = Plan.find_or_create_by!(name: "basic")
(1..4).each do |id|
  Store.transaction do
    store = Store.create!(id: id, name: "store #{id}", plan: plan)
    product = store.products.create!(id: 10 * id, name: "pear", price: id)
    check store.products.build(id: 10 * id + 1, name: "pear").save, false
    Store.transaction(requires_new: true) do
      store.products.reload.update_all(price: 0)
      raise ActiveRecord::Rollback
    end
    product.update!(name: "apple")
    store.with_lock { store.update!(name: "locked") }
  end
end
rows = [{ id: 10, store_id: 1, name: "plum" }, { id: 21, store_id: 2, name: "fig" }]
rows.each_slice(is_multi_mode ? 2 : 1) { |slice| Product.upsert_all(slice) }
check LocalJob.find(LocalJob.create!(arguments: { "store" => 1 }).id).arguments, { "store" => 1 }
check Store.includes(:products, :plan).find(2).products.map(&:name).sort, %w[apple fig]
check Store.joins(:plan, :products).where(id: 1).pluck("plans.name", "products.name"), [%w[basic plum]]
check Product.sum(:price), 11
check Product.group(:name).order(:name).count, { "apple" => 3, "fig" => 1, "plum" => 1 }
check Product.find_each(batch_size: 2).map(&:id), [10, 20, 21, 30, 40]
Store.find(2).destroy!
check Product.count, 3

schema = ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
check schema.include?('add_foreign_key "products", "stores", on_delete: :cascade'), true
migrations.rollback(2)
check ActiveRecord::Base.connection.table_exists?(:products), false
puts statement_count
