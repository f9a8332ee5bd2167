//! The functions behind those operators that aggregates are commonly made from.

use crate::Library;

const NAMES: [(&str, &str, &str); 6] = [
    ("int4pl", "+", "int4"),
    ("int8pl", "+", "int8"),
    ("float8pl", "+", "float8"),
    ("float8mul", "*", "float8"),
    ("numeric_add", "+", "numeric"),
    ("numeric_mul", "*", "numeric"),
];

pub(super) fn declare(library: &mut Library) {
    for (name, symbol, ty) in NAMES {
        let mut operators = library.named(symbol).iter();
        let operator = operators.find(|it| it.arguments.iter().map(crate::Type::name).eq([ty, ty]));
        let body = operator.expect("the operator is declared first").body;
        library.declare(&format!("{name}({ty}, {ty}) -> {ty}"), body);
    }
}
