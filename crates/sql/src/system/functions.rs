//! The functions that read the catalog.
//!
//! As in PostgreSQL, one that is given the OID of nothing returns NULL, so a query over a catalog never fails because
//! of an object that it had no interest in.

mod codecs;
mod introspection;
mod privileges;
mod rights_lists;
mod sizes;

use std::sync::LazyLock;

use siding_syntax::Brackets;
use siding_tables::Oid;
use siding_tables::catalog::{Constraint, ConstraintKind, Definition, KeySource};
use siding_values::{Call, Declaration, Library, Result, SqlState, Type, Value, bail};

use super::pg_objects::language_name;
use super::pg_relations::rule_oid;
use super::{Reader, class, declaration, object_name, object_oid};
use crate::names::parse_name;
use crate::runner::Runner;

/// The table of these functions.
pub(crate) fn functions() -> &'static Library {
    static FUNCTIONS: LazyLock<Library> = LazyLock::new(|| {
        let mut library = Library::new(10_500);
        let parts = [
            names,
            definitions,
            descriptions,
            absent_features,
            updatability,
            codecs::declare,
            privileges::declare,
            sizes::declare,
            introspection::declare,
            rights_lists::declare,
        ];
        parts.into_iter().for_each(|declare| declare(&mut library));
        library
    });
    &FUNCTIONS
}

fn reader<'a>(call: &Call<'a>) -> Result<Reader<'a>> {
    call.host::<Runner>().map(Reader::new)
}

/// Declares a function whose result depends on the catalog, once for each of its signatures.
fn stable(library: &mut Library, signatures: &[&str], body: fn(&Call) -> Result<Value>) {
    signatures
        .iter()
        .for_each(|signature| _ = Declaration::stable(library.scalar(signature, body)));
}

/// The style that a function's last argument asks for, if it has one for that.
fn brackets(call: &Call) -> Brackets {
    if call.values.last().is_some_and(Value::is_true) {
        Brackets::Needed
    } else {
        Brackets::All
    }
}

fn updatability(library: &mut Library) {
    stable(
        library,
        &["pg_relation_is_updatable(regclass, bool) -> int4"],
        |call| {
            const UPDATE_INSERT_DELETE: [i32; 3] = [4, 8, 16];
            let reader = reader(call)?;
            let is_plain = reader
                .relation(call.oid(0))
                .is_some_and(|it| reader.is_updatable(&it, None));
            let mut allowed = [is_plain; 3];
            for trigger in reader.catalog.triggers(call.oid(0)) {
                if call.bool(1) && trigger.timing == siding_tables::catalog::Timing::InsteadOf {
                    allowed[0] |= trigger.events.update;
                    allowed[1] |= trigger.events.insert;
                    allowed[2] |= trigger.events.delete;
                }
            }
            let bits = UPDATE_INSERT_DELETE.into_iter().zip(allowed);
            Ok(bits
                .filter_map(|(bit, is_allowed)| is_allowed.then_some(bit))
                .sum::<i32>()
                .into())
        },
    );
}

fn names(library: &mut Library) {
    library
        .scalar("format_type(oid, int4) -> text", format_type)
        .stable()
        .accepts_null();
    let lookups = [
        "regclass",
        "regcollation",
        "regnamespace",
        "regproc",
        "regprocedure",
        "regrole",
        "regtype",
    ];
    for ty in lookups {
        library
            .scalar(&format!("to_{ty}(text) -> {ty}"), to_object)
            .stable();
    }
    stable(library, &["pg_table_is_visible(oid) -> bool"], |call| {
        Ok(reader(call)?
            .relation_name(call.oid(0))
            .map(|name| name.schema.is_none())
            .into())
    });
    stable(library, &["pg_type_is_visible(oid) -> bool"], |call| {
        let reader = reader(call)?;
        Ok(reader
            .runner
            .type_by_oid(call.oid(0))
            .map(|ty| reader.is_type_visible(&ty))
            .into())
    });
    stable(library, &["pg_function_is_visible(oid) -> bool"], |call| {
        let reader = reader(call)?;
        Ok(reader
            .routine(call.oid(0))
            .map(|routine| reader.is_routine_visible(&routine))
            .into())
    });
    // There are none of these but the ones in pg_catalog, which is always searched.
    for kind in "collation conversion opclass operator opfamily statistics_obj ts_config ts_dict ts_parser ts_template"
        .split(' ')
    {
        library.scalar(&format!("pg_{kind}_is_visible(oid) -> bool"), |_| Ok(true.into())).stable();
    }
    stable(library, &["pg_get_userbyid(oid) -> name"], |call| {
        Ok(reader(call)?
            .role_name(call.oid(0))
            .unwrap_or_else(|| format!("unknown (OID={})", call.oid(0)))
            .into())
    });
    stable(library, &["pg_my_temp_schema() -> oid"], |call| {
        Ok(reader(call)?
            .schemas()
            .find(|(_, name)| *name == "pg_temp")
            .map_or(0, |(oid, _)| oid)
            .into())
    });
    // No session sees another's temporary objects.
    stable(library, &["pg_is_other_temp_schema(oid) -> bool"], |_| {
        Ok(false.into())
    });
    stable(library, &["pg_encoding_to_char(int4) -> name"], |call| {
        Ok(ENCODINGS
            .iter()
            .find(|(number, _)| *number == call.int(0))
            .map_or("", |(_, name)| name)
            .into())
    });
    stable(library, &["pg_char_to_encoding(name) -> int4"], |call| {
        let found = ENCODINGS
            .iter()
            .find(|(_, name)| name.eq_ignore_ascii_case(&call.text(0).replace('-', "")));
        Ok(found.map_or(-1, |(number, _)| *number).into())
    });
    stable(library, &["oidvectortypes(oidvector) -> text"], |call| {
        let reader = reader(call)?;
        let types = call
            .array(0)
            .elements()
            .iter()
            .map(|oid| reader.runner.type_by_oid(oid.as_int()? as Oid));
        let names = types.map(|ty| ty.map_or("???".to_owned(), |ty| reader.plain_type_name(&ty)));
        Ok(names.collect::<Vec<_>>().join(", ").into())
    });
    library.set(
        "pg_options_to_table(text[]) -> (option_name text, option_value text)",
        |call| {
            call.rows(
                call.array(0)
                    .elements()
                    .iter()
                    .filter_map(Value::as_str)
                    .map(|option| {
                        let (name, value) = option
                            .split_once('=')
                            .map_or((option, None), |(name, value)| (name, Some(value)));
                        call.record(vec![name.into(), value.into()])
                    }),
            )
        },
    );
    library.set(
        "information_schema._pg_expandarray(anyarray) -> (x anyelement, n int4)",
        |call| {
            call.rows(
                call.array(0)
                    .elements()
                    .iter()
                    .zip(1..)
                    .map(|(x, n)| call.record(vec![x.clone(), Value::Int(n)])),
            )
        },
    );
}

/// PostgreSQL's numbers for the encodings that a client may ask for.
const ENCODINGS: [(i64, &str); 2] = [(0, "SQL_ASCII"), (6, "UTF8")];

fn format_type(call: &Call) -> Result<Value> {
    let reader = reader(call)?;
    let Some(oid) = call.has(0).then(|| call.oid(0)) else {
        return Ok(Value::Null);
    };
    Ok(match reader.runner.type_by_oid(oid) {
        None if oid == 0 => "-".into(),
        None => "???".into(),
        Some(ty) if call.has(1) => reader.type_name(&ty.with_typmod(call.int(1) as i32)).into(),
        Some(ty) => reader.plain_type_name(&ty).into(),
    })
}

/// `to_regclass` and its kin, which give NULL where the cast would find nothing.
fn to_object(call: &Call) -> Result<Value> {
    const NOT_FOUND: [SqlState; 5] = [
        SqlState::UNDEFINED_TABLE,
        SqlState::UNDEFINED_OBJECT,
        SqlState::UNDEFINED_FUNCTION,
        SqlState::AMBIGUOUS_FUNCTION,
        SqlState::INVALID_SCHEMA_NAME,
    ];
    match object_oid(call.host()?, call.result, call.text(0)) {
        Err(error) if NOT_FOUND.contains(&error.state) => Ok(Value::Null),
        found => found.map(Value::from),
    }
}

/// The relation that an argument gives by name or by OID.
fn relation_argument(reader: &Reader, argument: &Value) -> Result<Oid> {
    match argument.as_str() {
        Some(name) => reader.find_relation(&parse_name(name)?),
        None => Ok(argument.as_int().unwrap_or(0) as Oid),
    }
}

fn definitions(library: &mut Library) {
    stable(
        library,
        &[
            "pg_get_expr(pg_node_tree, oid) -> text",
            "pg_get_expr(pg_node_tree, oid, bool) -> text",
        ],
        |call| Ok(stored_expression(&reader(call)?, call.text(0), brackets(call)).into()),
    );
    stable(
        library,
        &[
            "pg_get_indexdef(oid) -> text",
            "pg_get_indexdef(oid, int4, bool) -> text",
        ],
        |call| {
            let reader = reader(call)?;
            let Some(index) = reader.catalog.index(call.oid(0)) else {
                return Ok(Value::Null);
            };
            Ok(match if call.has(1) { call.int(1) } else { 0 } {
                0 => reader.index_definition(index, brackets(call)),
                number => reader.index_column(index, (number - 1) as usize, brackets(call)),
            }
            .into())
        },
    );
    stable(
        library,
        &[
            "pg_get_constraintdef(oid) -> text",
            "pg_get_constraintdef(oid, bool) -> text",
        ],
        |call| {
            Ok(reader(call)?
                .constraint_definition(call.oid(0), brackets(call))
                .into())
        },
    );
    stable(
        library,
        &[
            "pg_get_triggerdef(oid) -> text",
            "pg_get_triggerdef(oid, bool) -> text",
        ],
        |call| {
            let reader = reader(call)?;
            let trigger = reader.triggers().find(|trigger| trigger.oid == call.oid(0));
            Ok(trigger
                .and_then(|trigger| reader.trigger_definition(trigger, brackets(call)))
                .into())
        },
    );
    let views = [
        "pg_get_viewdef(T) -> text for oid text",
        "pg_get_viewdef(T, bool) -> text for oid text",
    ];
    stable(library, &views, |call| {
        view_definition(call, brackets(call))
    });
    stable(library, &["pg_get_viewdef(oid, int4) -> text"], |call| {
        view_definition(call, Brackets::Needed)
    });
    stable(
        library,
        &[
            "pg_get_ruledef(oid) -> text",
            "pg_get_ruledef(oid, bool) -> text",
        ],
        |call| {
            let reader = reader(call)?;
            let definition = reader
                .relations()
                .find(|view| rule_oid(view.oid) == call.oid(0))
                .and_then(|view| {
                    let (name, query) = (
                        reader.qualified(view.schema, view.name),
                        reader.view_definition(view.oid, brackets(call))?,
                    );
                    Some(format!(
                        "CREATE RULE \"_RETURN\" AS\n    ON SELECT TO {name} DO INSTEAD {query}"
                    ))
                });
            Ok(definition.into())
        },
    );
    stable(library, &["pg_get_function_sqlbody(oid) -> text"], |call| {
        let reader = reader(call)?;
        Ok(reader
            .routine(call.oid(0))
            .and_then(|found| reader.bound_body(found.name, &found.routine))
            .into())
    });
    stable(library, &["pg_get_functiondef(oid) -> text"], |call| {
        let reader = reader(call)?;
        match reader.routine(call.oid(0)) {
            Some(routine) if routine.kind == 'a' => {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "\"{}\" is an aggregate function",
                    routine.name
                )
            }
            routine => Ok(routine
                .map(|routine| reader.function_definition(&routine))
                .into()),
        }
    });
    stable(
        library,
        &["pg_get_function_arguments(oid) -> text"],
        |call| function_arguments(call, true),
    );
    stable(
        library,
        &["pg_get_function_identity_arguments(oid) -> text"],
        |call| function_arguments(call, false),
    );
    stable(library, &["pg_get_function_result(oid) -> text"], |call| {
        let reader = reader(call)?;
        Ok(reader
            .routine(call.oid(0))
            .and_then(|function| reader.function_result(&function.routine))
            .into())
    });
    stable(
        library,
        &["pg_get_function_arg_default(oid, int4) -> text"],
        |call| {
            let reader = reader(call)?;
            let default = |parameters: &[_]| {
                reader.parameter_default(parameters.get((call.int(1) - 1) as usize)?)
            };
            Ok(reader
                .routine(call.oid(0))
                .and_then(|function| default(&function.routine.parameters))
                .into())
        },
    );
}

fn view_definition(call: &Call, brackets: Brackets) -> Result<Value> {
    let reader = reader(call)?;
    Ok(reader
        .view_definition(relation_argument(&reader, call.value(0))?, brackets)
        .into())
}

fn function_arguments(call: &Call, with_defaults: bool) -> Result<Value> {
    let reader = reader(call)?;
    Ok(reader
        .routine(call.oid(0))
        .map(|function| reader.function_arguments(&function.routine, with_defaults))
        .into())
}

/// The expression that a [`node_tree`](super::pg_relations::node_tree) stands for.
fn stored_expression(reader: &Reader, tree: &str, brackets: Brackets) -> Option<String> {
    let (part, object) = tree.strip_prefix('{')?.strip_suffix('}')?.split_once(' ')?;
    let object = object.parse().ok()?;
    let Some(definition) = reader.catalog.definition(object) else {
        return Some(
            reader.deparse_for_domain(&reader.domain_check(object)?.condition.bound, brackets),
        );
    };
    Some(match (part, definition) {
        ("USING", Definition::Policy(it)) => {
            reader.policy_condition(&it, it.using.as_ref()?, brackets)?
        }
        ("CHECK", Definition::Policy(it)) => {
            reader.policy_condition(&it, it.check.as_ref()?, brackets)?
        }
        ("DEFAULT", Definition::Column(column)) => reader.column_expression(&column, brackets)?,
        ("DEFAULT", Definition::Domain(domain)) => {
            reader.deparse_for_domain(&domain.default?.bound, brackets)
        }
        ("DEFAULT", Definition::Function(function)) => {
            let defaults = function
                .routine
                .inputs()
                .filter_map(|parameter| reader.parameter_default(parameter));
            defaults.collect::<Vec<_>>().join(", ")
        }
        (
            "CHECK",
            Definition::Constraint(Constraint {
                kind: ConstraintKind::Check(check),
                table,
                ..
            }),
        ) => {
            let table = reader.catalog.table(table)?;
            reader.deparse(
                &reader.runner.check_as_declared(table, &check),
                table,
                brackets,
            )
        }
        ("PREDICATE", Definition::Index(index)) => {
            let table = reader.catalog.table(index.table)?;
            reader.deparse(
                &reader.runner.as_declared(table, &index.predicate?),
                table,
                brackets,
            )
        }
        ("KEYS", Definition::Index(index)) => {
            let table = reader.catalog.table(index.table)?;
            let keys = index.keys.iter().filter_map(|key| match &key.source {
                KeySource::Expression(expression, _) => Some(reader.deparse_key(
                    &reader.runner.as_declared(table, expression),
                    table,
                    brackets,
                )),
                KeySource::Column(_) => None,
            });
            keys.collect::<Vec<_>>().join(", ")
        }
        ("WHEN", Definition::Trigger(trigger)) => reader.trigger_condition(&trigger, brackets)?,
        _ => return None,
    })
}

fn descriptions(library: &mut Library) {
    stable(
        library,
        &[
            "obj_description(oid) -> text",
            "obj_description(oid, name) -> text",
        ],
        |call| {
            let (reader, object) = (reader(call)?, call.oid(0));
            let own = || {
                Some((
                    reader.address(object)?.0,
                    reader.catalog.comment(object, 0)?,
                ))
            };
            let found = reader
                .built_in_description(object)
                .map(|found| (found.class, found.text))
                .or_else(own);
            let wanted =
                |name| declaration::named("pg_catalog", name).map(|catalog| catalog.relation.oid);
            let found =
                found.filter(|(class, _)| !call.has(1) || wanted(call.text(1)) == Some(*class));
            Ok(found.map(|(_, text)| text).into())
        },
    );
    stable(
        library,
        &["pg_describe_object(oid, oid, int4) -> text"],
        |call| Ok(describe_object(&reader(call)?, call.oid(0), call.oid(1), call.int(2))?.into()),
    );
    stable(library, &["col_description(oid, int4) -> text"], |call| {
        let (reader, object) = (reader(call)?, call.oid(0));
        let Ok(number) = i16::try_from(call.int(1)) else {
            return Ok(Value::Null);
        };
        let column = reader
            .catalog
            .table(object)
            .and_then(|table| table.columns.iter().find(|found| found.number == number));
        Ok(column
            .map_or_else(
                || reader.catalog.comment(object, number),
                |column| reader.catalog.comment(column.oid, 0),
            )
            .into())
    });
}

/// An object in words, given as `pg_depend` gives it.
fn describe_object(reader: &Reader, class: Oid, object: Oid, part: i64) -> Result<Option<String>> {
    let named =
        |noun, ty| object_name(reader.runner, &ty, object).map(|name| format!("{noun} {name}"));
    Ok(match class {
        class::CLASS => reader.relation(object).and_then(|relation| {
            let whole = named(relation.noun(), Type::REGCLASS)?;
            let column = reader
                .attributes(&relation)
                .into_iter()
                .find(|column| i64::from(column.number) == part);
            if part == 0 {
                Some(whole)
            } else {
                Some(format!("column {} of {whole}", column?.name))
            }
        }),
        class::LANGUAGE => language_name(object).map(|name| format!("language {name}")),
        class::NAMESPACE => named("schema", Type::REGNAMESPACE),
        class::PROC => named("function", Type::REGPROCEDURE),
        class::TYPE => named("type", Type::REGTYPE),
        _ => bail!(
            FEATURE_NOT_SUPPORTED,
            "describing this kind of object is not supported"
        ),
    })
}

/// What tools ask about things that Siding does not have. Each answer is the true one for a database without them.
fn absent_features(library: &mut Library) {
    let texts = [
        "pg_get_partition_constraintdef(oid) -> text",
        "pg_get_partkeydef(oid) -> text",
        "pg_get_statisticsobjdef(oid) -> text",
        "pg_get_statisticsobjdef_columns(oid) -> text",
        "pg_partition_root(regclass) -> regclass",
        "shobj_description(oid, name) -> text",
    ];
    stable(library, &texts, |_| Ok(Value::Null));
    stable(library, &["pg_tablespace_location(oid) -> text"], |_| {
        Ok("".into())
    });
    stable(
        library,
        &["pg_relation_is_publishable(regclass) -> bool"],
        |_| Ok(false.into()),
    );
    stable(
        library,
        &["row_security_active(T) -> bool for oid text"],
        |call| {
            let reader = reader(call)?;
            let table = relation_argument(&reader, call.value(0))?;
            Ok(reader
                .runner
                .authority()
                .is_subject_to_policies(table)
                .into())
        },
    );
    library
        .set(
            "pg_partition_ancestors(regclass) -> relid regclass",
            |call| call.rows(None::<Value>),
        )
        .stable();
    let tree = "pg_partition_tree(regclass) -> (relid regclass, parentrelid regclass, isleaf bool, level int4)";
    library.set(tree, |call| call.rows(None::<Value>)).stable();
}
