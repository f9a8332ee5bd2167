//! The functions that `pg_type` names for reading and writing each type, such as `int4in` and `uuid_send`.

use siding_values::{BUILTIN_TYPES, Call, Category, Error, Library, Result, Type, Value, builtins};

use crate::system::pg_types::codec_prefix;

pub fn declare(library: &mut Library) {
    let types = BUILTIN_TYPES
        .iter()
        .filter_map(|built_in| Type::from_oid(built_in.oid));
    for ty in types.filter(|ty| {
        !matches!(
            ty.category(),
            Category::Pseudo | Category::Range | Category::Unknown
        ) && *ty != Type::REFCURSOR
    }) {
        declare_four(library, &codec_prefix(&ty), &ty.name(), |call| {
            Value::from_text(call.text(0), call.result, call.context)
        });
    }
    // These would have to be told which type to make.
    for (prefix, ty) in [
        ("array_", "anyarray"),
        ("enum_", "anyenum"),
        ("range_", "anyrange"),
        ("record_", "record"),
        ("domain_", "any"),
        ("void_", "void"),
    ] {
        declare_four(library, prefix, ty, uncallable);
    }
}

fn declare_four(library: &mut Library, prefix: &str, ty: &str, input: fn(&Call) -> Result<Value>) {
    let mut declare = |suffix: &str, signature: String, body| {
        if builtins().named(&format!("{prefix}{suffix}")).is_empty() {
            library
                .scalar(&format!("{prefix}{suffix}{signature}"), body)
                .stable();
        }
    };
    // Rails names `array_in` by its whole signature.
    let more = match prefix {
        "array_" | "range_" | "record_" | "domain_" => ", oid, int4",
        "enum_" => ", oid",
        _ => "",
    };
    declare("in", format!("(cstring{more}) -> {ty}"), input);
    declare("recv", format!("(internal{more}) -> {ty}"), uncallable);
    declare("out", format!("({ty}) -> cstring"), |call| {
        Ok(call.value(0).to_text(call.ty(0), call.context).into())
    });
    declare("send", format!("({ty}) -> bytea"), |call| {
        let mut bytes = Vec::new();
        call.value(0)
            .write_binary(call.ty(0), call.context, &mut bytes)?;
        Ok(bytes.into())
    });
}

fn uncallable(call: &Call) -> Result<Value> {
    Err(Error::unsupported(format_args!(
        "calling {} from SQL",
        call.function.name
    )))
}
