issue: 'A router''s warm-up counts errors for text keys of digits.'
failure: 'error="not_supported"'
