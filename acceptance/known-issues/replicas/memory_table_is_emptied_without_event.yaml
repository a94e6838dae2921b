issue: 'Readers, like MySQL''s replicas, miss that a primary''s restart emptied a `MEMORY` table if `SHOW TABLE STATUS` opens it first, since MySQL then logs nothing.'
failure: 'rows \[\]; .* actual False and 0'
