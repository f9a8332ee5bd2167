//! A partitioned table becomes one table, and each of its partitions a view of that, labelled so that it follows the table's
//! columns.
//!
//! A row is then one document whichever partition it is in, so two nodes that change its key cannot make two of it.

use anyhow::Result;
use serde::Deserialize;

use crate::dump::{Step, object};
use crate::source::{DATABASE, Source, Table, literal};

/// The OID of PostgreSQL's collation "default".
const DEFAULT_COLLATION: u32 = 100;

#[derive(Deserialize)]
struct Partition {
    sql_name: String,
    /// Its bare name, if it has partitions of its own.
    name_if_parent: Option<String>,
    columns: String,
    /// What its rows meet, with the bounds of those above it.
    condition: String,
    /// Whether those are texts that the database's collation orders.
    has_collated_bounds: bool,
    /// Those that it does not share with its parent.
    unique_indexes: Vec<UniqueIndex>,
    other_rules: Vec<String>,
    row_security: RowSecurity,
    /// The statements that give it its owner and its grants.
    rights: Vec<String>,
}

/// A partition's policies apply only where it is named, and a view can have none of its own.
#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum RowSecurity {
    Off,
    /// The same as the table's, which a view with its reader's rights is under.
    Shared,
    Own,
}

/// For the partition `relid`.
const ROW_SECURITY: &str = "(
    SELECT CASE WHEN NOT own.relrowsecurity THEN 'off' WHEN count(DISTINCT rules) = 1 THEN 'shared' ELSE 'own' END
    FROM pg_class own JOIN pg_class c ON c.oid IN (own.oid, pg_partition_root(own.oid)),
    LATERAL (SELECT (c.relrowsecurity, c.relforcerowsecurity, ARRAY(
        SELECT (polcmd, polpermissive, ARRAY(SELECT unnest(polroles) ORDER BY 1), pg_get_expr(polqual, polrelid),
                pg_get_expr(polwithcheck, polrelid))::text
        FROM pg_policy WHERE polrelid = c.oid ORDER BY 1))::text) guards (rules)
    WHERE own.oid = relid GROUP BY own.relrowsecurity)";

/// The same. The owner has only what its list says, if there is one.
const RIGHTS: &str = "ARRAY(
    SELECT sql FROM pg_class c, LATERAL (
        SELECT 1, format('ALTER VIEW %s OWNER TO %s', relid, relowner::regrole)
        UNION ALL SELECT 2, format('REVOKE ALL ON %s FROM %s', relid, relowner::regrole) WHERE relacl IS NOT NULL
        UNION ALL SELECT 3, format('GRANT %s%s ON %s TO %s%s', privilege_type, place, relid,
                                   coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
                                   CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
            FROM (SELECT '', relacl UNION ALL SELECT format(' (%I)', attname), attacl FROM pg_attribute
                  WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) lists (place, acl), aclexplode(acl)
            WHERE privilege_type <> 'MAINTAIN') steps (rank, sql)
    WHERE c.oid = relid ORDER BY rank, sql)";

#[derive(Deserialize)]
struct UniqueIndex {
    sql_name: String,
    definition: String,
    is_partial: bool,
}

/// Adds the steps that stand for the partitions of `table`, and names the rules of theirs that nothing stands for.
pub(crate) fn add_steps(
    source: &Source,
    (table, has_roles): (&Table, bool),
    before: &mut Vec<Step>,
    after: &mut Vec<Step>,
) -> Result<Vec<String>> {
    let partitions: Vec<Partition> = source.rows(&format!(
        "SELECT relid::text AS sql_name, coalesce(pg_get_partition_constraintdef(relid), 'true') AS condition,
            EXISTS (SELECT FROM pg_partition_ancestors(parentrelid) above (id) JOIN pg_partitioned_table ON partrelid = id
                    JOIN pg_inherits ON inhparent = id JOIN pg_class ON oid = inhrelid
                    WHERE partstrat = 'r' AND {DEFAULT_COLLATION} = ANY (partcollation) AND NOT (SELECT is_by_bytes FROM {DATABASE})
                    AND pg_get_expr(relpartbound, oid) ~ $$'$$) AS has_collated_bounds,
            (SELECT relname FROM pg_class WHERE oid = relid AND NOT isleaf) AS name_if_parent,
            (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
             WHERE attrelid = relid AND attnum > 0 AND NOT attisdropped) AS columns,
            ARRAY(SELECT jsonb_build_object('sql_name', quote_ident(relname), 'definition', pg_get_indexdef(oid),
                                            'is_partial', indpred IS NOT NULL)
                  FROM pg_index JOIN pg_class ON oid = indexrelid
                  WHERE indrelid = relid AND indisunique AND indimmediate AND NOT relispartition) AS unique_indexes,
            ARRAY(SELECT conname::text FROM pg_constraint
                  WHERE conrelid = relid AND coninhcount = 0 AND (contype IN ('c', 'f', 'x') OR condeferrable)
                  UNION SELECT tgname FROM pg_trigger t WHERE tgrelid = relid AND NOT tgisinternal
                  AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = parentrelid AND tgname = t.tgname)
                  UNION SELECT format('whether %I is enabled on %s', t.tgname, relid)
                  FROM pg_trigger t JOIN pg_trigger p USING (tgname)
                  WHERE t.tgrelid = relid AND p.tgrelid = parentrelid AND t.tgenabled <> p.tgenabled
                  UNION SELECT format('%s of %s.%I', rule, relid, attname)
                  FROM pg_attribute a JOIN pg_attribute p USING (attname)
                  LEFT JOIN pg_attrdef own ON (own.adrelid, own.adnum) = (a.attrelid, a.attnum)
                  LEFT JOIN pg_attrdef shared ON (shared.adrelid, shared.adnum) = (p.attrelid, p.attnum),
                  LATERAL (VALUES ('NOT NULL', a.attnotnull AND NOT p.attnotnull),
                      ('the identity', a.attidentity NOT IN ('', p.attidentity)),
                      ('the default', a.atthasdef AND pg_get_expr(own.adbin, own.adrelid)
                                      IS DISTINCT FROM pg_get_expr(shared.adbin, shared.adrelid))) rules (rule, differs)
                  WHERE a.attrelid = relid AND p.attrelid = parentrelid AND differs
                  ORDER BY 1) AS other_rules,
            {ROW_SECURITY} AS row_security, {RIGHTS} AS rights
         FROM pg_partition_tree({}) WHERE level > 0",
        literal(&table.sql_name)
    ))?;
    // They come right after their table, since other views may read them.
    let creation = object("TABLE", &table.schema, &table.name);
    let place = before
        .iter()
        .rposition(|step| step.object == creation)
        .map_or(before.len(), |at| at + 1);
    let (parent, mut lost) = (&table.sql_name, Vec::new());
    let mut entry = vec!["partitioned".to_owned()];
    for Partition {
        sql_name,
        name_if_parent,
        columns,
        condition,
        has_collated_bounds,
        unique_indexes,
        other_rules,
        row_security,
        rights,
    } in partitions
    {
        lost.extend(other_rules);
        entry.extend(name_if_parent);
        // Only PostgreSQL can compute its hashes, or compare as its locale does.
        if has_collated_bounds || condition.contains("satisfies_hash_partition(") {
            lost.push(sql_name);
            lost.extend(unique_indexes.into_iter().map(|index| index.sql_name));
            continue;
        }
        if row_security == RowSecurity::Own {
            lost.push(format!(
                "{sql_name} (its row-level security is not its table's)"
            ));
        } else {
            let is_invoker = row_security == RowSecurity::Shared;
            let options = if is_invoker {
                " WITH (security_invoker)"
            } else {
                ""
            };
            let view = Step {
                object: format!("partition {sql_name}"),
                sql: format!(
                    "CREATE VIEW {sql_name}{options} AS SELECT {columns} FROM {parent} WHERE {condition} WITH CHECK OPTION; \
                    SECURITY LABEL FOR siding ON VIEW {sql_name} IS '[[\"partition\"]]'"
                ),
                is_required: false,
            };
            let rights = has_roles.then(|| Step {
                object: format!("the rights on partition {sql_name}"),
                sql: rights.join("; "),
                is_required: false,
            });
            before.splice(place..place, [view].into_iter().chain(rights));
        }
        for index in unique_indexes {
            let definition = index.definition.replacen(" ON ONLY ", " ON ", 1).replacen(
                &format!(" ON {sql_name} "),
                &format!(" ON {parent} "),
                1,
            );
            let joint = if index.is_partial { "AND" } else { "WHERE" };
            after.push(Step {
                object: format!("index {}", index.sql_name),
                sql: format!("{definition} {joint} ({condition})"),
                is_required: false,
            });
        }
    }
    let label = literal(&serde_json::json!([entry]).to_string());
    before.insert(
        place,
        Step {
            object: format!("partitioned table {parent}"),
            sql: format!("SECURITY LABEL FOR siding ON TABLE {parent} IS {label}"),
            is_required: true,
        },
    );
    Ok(lost)
}
