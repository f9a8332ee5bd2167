-- The catalogs, but for OIDs and for what only PostgreSQL's storage has.
\pset format unaligned
\set ours '(''public'', ''depot'')'
\set spaces '(''public''::regnamespace, ''depot''::regnamespace)'

SELECT oid::regclass, relkind, reltype::regtype, relnatts, relchecks, relhasindex, relhastriggers, relreplident, reloptions
FROM pg_class WHERE relnamespace IN :spaces ORDER BY relname;
SELECT relname, attnum, attname, attisdropped, attnotnull, atthasdef, attidentity, attgenerated, attcollation, attndims,
       format_type(atttypid, atttypmod), attlen, attbyval, attalign, attstorage
FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
WHERE relnamespace IN :spaces AND relkind IN ('r', 'v') AND attnum > 0 AND NOT attisdropped ORDER BY 1, 2;
SELECT typname, typtype, typcategory, typlen, typelem::regtype, typarray::regtype, typbasetype::regtype, typtypmod,
       typinput, typoutput, typreceive, typsend, typnotnull, typdefault
FROM pg_type WHERE typnamespace IN :spaces OR typname IN ('int4', '_text', 'name', 'uuid', 'timestamptz') ORDER BY 1;
SELECT conname, contype, conrelid::regclass, conindid::regclass, confrelid::regclass, conkey, confkey, confdeltype,
       condeferrable, condeferred, pg_get_constraintdef(oid), pg_get_expr(conbin, conrelid)
FROM pg_constraint WHERE connamespace IN :spaces ORDER BY 1;
SELECT indexrelid::regclass::text, indnatts, indisunique, indimmediate, indkey, indoption, indcollation,
       pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid), pg_get_indexdef(indexrelid, 1, true)
FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE relnamespace IN :spaces ORDER BY 1;
SELECT oid::regprocedure, prokind, provolatile, proisstrict, proretset, pronargs, pronargdefaults, prorettype::regtype,
       proargmodes, proargnames, pg_get_function_identity_arguments(oid), pg_get_expr(proargdefaults, 0)
FROM pg_proc WHERE pronamespace IN :spaces ORDER BY proname;
SELECT tgname, tgtype, tgattr, tgargs, pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal;
SELECT objid::regclass::text, refobjid::regclass, refobjsubid, deptype FROM pg_depend
WHERE classid = 'pg_class'::regclass AND refclassid = classid AND objid IN (SELECT seqrelid FROM pg_sequence) ORDER BY 1;
SELECT * FROM pg_tables WHERE schemaname IN :ours ORDER BY 1, 2;
SELECT * FROM pg_views WHERE schemaname IN :ours ORDER BY 1, 2;
SELECT * FROM pg_indexes WHERE schemaname IN :ours ORDER BY 1, 2, 3;
SELECT * FROM pg_sequences ORDER BY 1, 2;
SELECT name, setting, unit, vartype FROM pg_settings WHERE name IN ('statement_timeout', 'search_path') ORDER BY 1;

SELECT * FROM information_schema.tables WHERE table_schema IN :ours ORDER BY 2, 3;
SELECT * FROM information_schema.columns WHERE table_name IN ('routes', 'defects', 'repairs', 'worst') ORDER BY 2, 3, 5;
SELECT * FROM information_schema.table_constraints WHERE table_schema IN :ours AND constraint_name !~ '^\d' ORDER BY 3;
SELECT * FROM information_schema.check_constraints WHERE constraint_schema IN :ours AND constraint_name !~ '^\d' ORDER BY 3;
SELECT * FROM information_schema.key_column_usage WHERE table_schema IN :ours ORDER BY 3, 8;
SELECT * FROM information_schema.constraint_column_usage WHERE table_schema IN :ours ORDER BY 7, 4;
SELECT * FROM information_schema.referential_constraints ORDER BY 3;
SELECT * FROM information_schema.sequences ORDER BY 3;
SELECT * FROM information_schema.domains WHERE domain_schema IN :ours ORDER BY 3;
SELECT * FROM information_schema.triggers;
SELECT * FROM information_schema.view_table_usage WHERE view_schema IN :ours ORDER BY 3, 6;
SELECT routine_name, routine_type, r.data_type, is_deterministic, parameter_name, parameter_mode, p.data_type, parameter_default
FROM information_schema.routines r LEFT JOIN information_schema.parameters p USING (specific_name)
WHERE routine_schema IN :ours ORDER BY 1, ordinal_position;

SELECT to_regclass('depot.repairs'), to_regclass('repairs'), to_regclass('nowhere.t'), to_regtype('int[]'), to_regtype('x'),
       to_regproc('stamp'), to_regprocedure('weight(severity, int)'), to_regnamespace('depot'), to_regrole('siding');
SELECT format_type(1042, -1), format_type(1042, NULL), format_type(1015, 14), format_type(1186, NULL), format_type(1, 0);
SELECT obj_description('routes'::regclass, 'pg_class'), obj_description('routes'::regclass, 'pg_type'),
       col_description('routes'::regclass, 2), pg_get_serial_sequence('defects', 'id');
SELECT has_table_privilege('routes', 'select, insert'), has_schema_privilege('siding', 'depot', 'create'),
       has_column_privilege('routes', 'code', 'update'), pg_get_viewdef(0), pg_table_is_visible(0);

-- Expressions come back as PostgreSQL words them.
CREATE TABLE wording (
    a int DEFAULT 1 + 2 * 3 CHECK (a NOT IN (1, 2)) CHECK (-a < abs(a) % 3),
    b bigint DEFAULT 0 CHECK (b > 0) CHECK (b <> a) CHECK (b < 9999999999),
    c numeric(5, 2) DEFAULT 0 CHECK (c >= 0) CHECK (c * 1.5 < a),
    d varchar(5) DEFAULT ''::varchar CHECK (d <> '') CHECK (d LIKE 'a%') CHECK (length(d) > 1) CHECK (d ~ '^x'),
    e text DEFAULT 'a' || 'b' CHECK (e IN ('a', 'b')) CHECK (coalesce(e, d) = upper(e)),
    f float8 DEFAULT 0 CHECK (f > 0.5) CHECK (f::int = 1),
    g timestamptz DEFAULT now() + interval '1 day' CHECK (g > '2020-01-01') CHECK (extract(year FROM g AT TIME ZONE 'UTC') > 1),
    h int[] DEFAULT ARRAY[1, 2] CHECK (h[1] = ANY (h)),
    i jsonb DEFAULT '{}' CHECK (i ->> 'a' IS NOT NULL),
    j bool DEFAULT 'yes' CHECK (NOT j OR j IS TRUE) CHECK (CASE WHEN j THEN a ELSE 0 END > 0),
    k uuid DEFAULT gen_random_uuid(),
    l smallint DEFAULT '1' CHECK (l > 0),
    m char(2) DEFAULT 'x' CHECK (m = 'y'),
    n name DEFAULT CURRENT_USER,
    o timestamp DEFAULT LOCALTIMESTAMP(0),
    p text DEFAULT concat('a', 1)
);
SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'wording'::regclass ORDER BY 1;
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'wording'::regclass
ORDER BY conname;

-- Names follow renames, the search path and the transaction.
BEGIN;
ALTER TABLE defects RENAME depth TO millimetres;
ALTER SEQUENCE ticket_numbers RENAME TO tickets;
ALTER TYPE severity RENAME TO grade;
SET LOCAL search_path = depot;
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'public.defects'::regclass ORDER BY adnum;
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid IN ('public.defects'::regclass, 'repairs'::regclass) ORDER BY conname;
SELECT pg_get_indexdef('public.defects_open'::regclass), 'public.worst'::regclass, 'metres'::regtype;
ROLLBACK;
SELECT to_regclass('tickets');
