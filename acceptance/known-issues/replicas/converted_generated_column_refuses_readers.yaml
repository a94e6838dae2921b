issue: 'A `MODIFY` that repeats a generated column''s expression refuses readers if MySQL has rewritten that expression, as between character sets.'
failure: 'computing column label'
