// node-postgres: untyped parameters, named statements, pools, errors and notifications.

const { Client, Pool } = require('pg')

const show = (value) => console.log(JSON.stringify(value))

async function main() {
  const client = new Client()
  await client.connect()

  const defects = await client.query('SELECT * FROM defects WHERE id = ANY ($1) ORDER BY id', [[10, 11]])
  show(defects.rows)
  show(defects.fields.map((field) => [field.name, field.columnID, field.dataTypeSize, field.dataTypeModifier]))

  const text = 'INSERT INTO defects (route_id, details, photo, found_at) VALUES ($1, $2, $3, $4) RETURNING id, details, photo'
  for (const route of [1, 2, 99]) {
    const values = [route, { a: 'é' }, Buffer.from([0, 255]), new Date(0)]
    await client.query({ name: 'insert', text, values }).then(
      (result) => show([result.command, result.rowCount, result.rows]),
      (error) => show([error.code, error.constraint, error.detail]),
    )
  }
  show((await client.query('BEGIN; DELETE FROM defects WHERE id > 10; ROLLBACK')).map((result) => result.rowCount))

  const heard = new Promise((resolve) => client.on('notification', resolve))
  await client.query('LISTEN news')
  const pool = new Pool({ max: 4 })
  await Promise.all([...Array(20)].map(() => pool.query('UPDATE routes SET length = length + $1 WHERE id = 1', [1])))
  await pool.query("SELECT pg_notify('news', length::text) FROM routes WHERE id = 1")
  show((await heard).payload)
  await Promise.all([pool.end(), client.end()])
}

main()
