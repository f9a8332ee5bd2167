//! Storage parameters and operator classes.
//!
//! They tune PostgreSQL's storage and change no result. So they are checked as PostgreSQL checks them, and kept to be shown.

use siding_syntax::ast::{NamedOption, OptionValue};
use siding_values::{Coercion, Result, Type, bail, can_coerce};

use crate::settings::parse_boolean;

/// The values that a parameter takes.
enum Values {
    Flag,
    Between(f64, f64),
    Words(&'static [&'static str]),
}

const MOST: f64 = i32::MAX as f64;

/// `method` is an index's access method, or `heap`, `toast`, `view` or `column`.
fn values_of(method: &str, name: &str) -> Option<Values> {
    let autovacuum = name.strip_prefix("autovacuum_").unwrap_or_default();
    Some(match (method, name, autovacuum) {
        ("heap", ..) if let Some(name) = name.strip_prefix("toast.") => {
            return values_of("toast", name);
        }
        ("heap" | "btree" | "hash" | "gist", "fillfactor", _) => Values::Between(10.0, 100.0),
        ("heap", "toast_tuple_target", _) => Values::Between(128.0, 8160.0),
        ("heap", "parallel_workers", _) => Values::Between(0.0, 1024.0),
        ("heap", "user_catalog_table", _) => Values::Flag,
        ("heap", _, "analyze_threshold") => Values::Between(0.0, MOST),
        ("heap", _, "analyze_scale_factor") => Values::Between(0.0, 100.0),
        ("heap" | "toast", "autovacuum_enabled" | "vacuum_truncate", _) => Values::Flag,
        ("heap" | "toast", "vacuum_index_cleanup", _) => {
            Values::Words(&["auto", "on", "off", "true", "false"])
        }
        (
            "heap" | "toast",
            "log_autovacuum_min_duration" | "autovacuum_vacuum_insert_threshold",
            _,
        ) => Values::Between(-1.0, MOST),
        (
            "heap" | "toast",
            _,
            "vacuum_scale_factor" | "vacuum_insert_scale_factor" | "vacuum_cost_delay",
        ) => Values::Between(0.0, 100.0),
        ("heap" | "toast", _, "vacuum_threshold" | "vacuum_cost_limit") => {
            Values::Between(0.0, MOST)
        }
        ("heap" | "toast", ..)
            if let "freeze_min_age" | "freeze_max_age" | "freeze_table_age" =
                autovacuum.trim_start_matches("multixact_") =>
        {
            Values::Between(0.0, 2e9)
        }
        ("btree", "deduplicate_items", _)
        | ("gin", "fastupdate", _)
        | ("brin", "autosummarize", _) => Values::Flag,
        ("btree", "vacuum_cleanup_index_scale_factor", _) => Values::Between(0.0, 1e10),
        ("gin", "gin_pending_list_limit", _) => Values::Between(64.0, MOST),
        ("gist", "buffering", _) => Values::Words(&["auto", "on", "off"]),
        ("brin", "pages_per_range", _) => Values::Between(1.0, 131_072.0),
        ("column", "n_distinct" | "n_distinct_inherited", _) => Values::Between(-1.0, f64::MAX),
        ("view", "security_barrier" | "security_invoker", _) => Values::Flag,
        ("view", "check_option", _) => Values::Words(&["local", "cascaded"]),
        _ => return None,
    })
}

/// Checks the parameters of a table (`heap`), a `view`, a `column` or an index with this access method, and gives those to keep.
pub fn parameters(method: &str, options: &[NamedOption]) -> Result<Vec<(String, String)>> {
    let mut kept = Vec::new();
    for NamedOption { name, value } in options {
        let text = if let OptionValue::Text(text) = value {
            text
        } else {
            "true"
        };
        let is_valid = match values_of(method, name) {
            // PostgreSQL 15.20 keeps this on every column for itself, and an older pg_dump copies it.
            None if method == "column" && name == "pg_attver" => continue,
            None if name == "oids" && parse_boolean(text) == Some(false) => continue,
            None if name == "oids" => bail!(
                FEATURE_NOT_SUPPORTED,
                "tables declared WITH OIDS are not supported"
            ),
            None => bail!(INVALID_PARAMETER_VALUE, "unrecognized parameter \"{name}\""),
            Some(Values::Flag) => parse_boolean(text).is_some(),
            Some(Values::Between(least, most)) => text
                .parse()
                .is_ok_and(|number| (least..=most).contains(&number)),
            Some(Values::Words(words)) => words.contains(&text.to_ascii_lowercase().as_str()),
        };
        if !is_valid {
            bail!(
                INVALID_PARAMETER_VALUE,
                "invalid value for option \"{name}\": {text}"
            );
        } else if kept.iter().any(|(known, _)| known == name) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "parameter \"{name}\" specified more than once"
            );
        }
        kept.push((
            name.clone(),
            if name == "check_option" {
                text.to_ascii_lowercase()
            } else {
                text.to_owned()
            },
        ));
    }
    Ok(kept)
}

/// The type that one of PostgreSQL's operator classes is for. Most are named after it.
fn class_type(method: &str, class: &str) -> Option<Type> {
    let stem = class.strip_suffix("_ops")?;
    let stem = match method {
        "btree" | "hash" => stem
            .strip_suffix("_pattern")
            .filter(|it| Type::from_name(it).is_some())
            .unwrap_or(stem),
        "brin" => ["_minmax", "_minmax_multi", "_bloom", "_inclusion"]
            .iter()
            .find_map(|it| stem.strip_suffix(it))?,
        "gin" if matches!(stem, "jsonb" | "jsonb_path") => "jsonb",
        "gin" if stem == "gin_hstore" => "hstore",
        "gin" | "gist" if stem == "tsvector" => stem,
        "gin" | "gist" if stem.strip_suffix("_trgm") == Some(method) => "text",
        "gin" if stem == "array" => stem,
        "gist" if matches!(stem, "range" | "inet" | "tsquery") => stem,
        _ => return None,
    };
    Type::from_name(stem).or_else(|| Type::from_name(&format!("any{stem}")))
}

/// Fails unless an index with this access method can have a key of this type and operator class.
pub fn check_operator_class(method: &str, class: Option<&str>, ty: &Type) -> Result<()> {
    let ty = ty.base();
    let Some(class) = class else {
        let suits_gin =
            ty.is_array() || ty.is(&Type::JSONB) || ty.is(&Type::HSTORE) || ty.is(&Type::TSVECTOR);
        if !ty.is_comparable()
            || (method == "gin" && !suits_gin)
            || (method == "gist" && ty.subtype().is_none())
        {
            bail!(
                UNDEFINED_OBJECT,
                "data type {ty} has no default operator class for access method \"{method}\""
            );
        }
        return Ok(());
    };
    let fits = match class_type(method, class) {
        None => bail!(
            UNDEFINED_OBJECT,
            "operator class \"{class}\" does not exist for access method \"{method}\""
        ),
        Some(wanted) if wanted.is(&Type::ANYARRAY) => ty.is_array(),
        Some(wanted) if wanted.is(&Type::ANYRANGE) => ty.subtype().is_some(),
        Some(wanted) if wanted.is(&Type::ANYENUM) => ty.as_enum().is_some(),
        Some(wanted) if wanted.is(&Type::RECORD) => ty.is_record(),
        Some(wanted)
            if wanted.is_collatable() || wanted.is(&Type::INET) || wanted.is(&Type::CIDR) =>
        {
            can_coerce(ty, &wanted, Coercion::Implicit)
                || ty.is(&Type::INET) && wanted.is(&Type::CIDR)
        }
        Some(wanted) => ty.is(&wanted),
    };
    if !fits || !ty.is_comparable() {
        bail!(
            DATATYPE_MISMATCH,
            "operator class \"{class}\" does not accept data type {ty}"
        );
    }
    Ok(())
}
