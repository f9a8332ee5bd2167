//! Tables of functions, each declared in one line by a signature and a closure.
//!
//! ```text
//! library.scalar("repeat(text, int4) -> text", |call| ...);
//! library.scalar("siding.wait_for_sync(timeout interval = 1 minute) -> bool", |call| ...).volatile();
//! library.scalar("concat(variadic any) -> text", |call| ...).stable().accepts_null();
//! library.scalar("||(text, text) -> text", |call| ...);
//! library.set("json_each(json) -> (key text, value json)", |call| ...);
//! library.scalar("abs @(T) -> T for int2 int4 int8", |call| ...);
//! ```
//!
//! Types go by their `pg_type` names, with `[]` for arrays. One function is declared for each name before the
//! bracket, and for each type that `T` stands for. A function is in `pg_catalog`, immutable and strict unless it
//! says otherwise.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use super::{Accumulator, Body, Call, Function, Rows, Volatility};
use crate::{Expr, Field, NoSession, Result, Type, Value};

/// A table of functions and operators.
pub struct Library {
    by_name: BTreeMap<String, Vec<Arc<Function>>>,
    next_oid: u32,
}

/// Functions whose properties can still be changed. They enter the library when this is dropped.
pub struct Declaration<'a> {
    library: &'a mut Library,
    declared: Vec<Function>,
}

/// The built-in functions, operators and aggregates. Their OIDs are from 6300 to 9999.
pub fn builtins() -> &'static Library {
    static BUILTINS: LazyLock<Library> = LazyLock::new(|| {
        let mut library = Library::new(6300);
        crate::builtin::declare(&mut library);
        assert!(
            library.next_oid <= 10_000,
            "the built-in functions have outgrown their OIDs"
        );
        library
    });
    &BUILTINS
}

impl Library {
    /// An empty table whose functions take consecutive OIDs.
    pub fn new(first_oid: u32) -> Self {
        Self {
            by_name: BTreeMap::new(),
            next_oid: first_oid,
        }
    }

    /// The functions or operators with this name, in any schema.
    pub fn named(&self, name: &str) -> &[Arc<Function>] {
        self.by_name.get(name).map_or(&[], Vec::as_slice)
    }

    /// The function that has the signature of `function`.
    pub fn find(&self, function: &Function) -> Option<&Arc<Function>> {
        self.named(&function.name)
            .iter()
            .find(|known| known.has_signature_of(function))
    }

    /// Everything, by name.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Function>> {
        self.by_name.values().flatten()
    }

    pub fn scalar(&mut self, signature: &str, body: fn(&Call) -> Result<Value>) -> Declaration<'_> {
        self.declare(signature, Body::Scalar(body))
    }

    pub fn set(&mut self, signature: &str, body: fn(&Call) -> Result<Rows>) -> Declaration<'_> {
        self.declare(signature, Body::Set(body))
    }

    pub fn aggregate(
        &mut self,
        signature: &str,
        start: fn() -> Box<dyn Accumulator>,
    ) -> Declaration<'_> {
        self.declare(signature, Body::Aggregate(start))
    }

    /// Panics if the signature is malformed or already taken, since signatures are written in the source.
    pub fn declare(&mut self, signature: &str, body: Body) -> Declaration<'_> {
        let (template, types) = signature.split_once(" for ").unwrap_or((signature, "T"));
        let (names, rest) = template.split_at(template.find('(').unwrap_or(0));
        let mut declared = Vec::new();
        for (name, ty) in names
            .split(' ')
            .flat_map(|name| types.split(' ').map(move |ty| (name, ty)))
        {
            let function = parse(
                &format!("{name}{}", rest.replace('T', ty)),
                self.next_oid,
                body,
            );
            declared.push(function.unwrap_or_else(|| panic!("malformed signature: {signature}")));
            self.next_oid += 1;
        }
        Declaration {
            library: self,
            declared,
        }
    }
}

impl Drop for Declaration<'_> {
    fn drop(&mut self) {
        for function in self.declared.drain(..) {
            assert!(
                self.library.find(&function).is_none(),
                "declared twice: {function:?}"
            );
            self.library
                .by_name
                .entry(function.name.clone())
                .or_default()
                .push(Arc::new(function));
        }
    }
}

impl Declaration<'_> {
    fn change(mut self, change: fn(&mut Function)) -> Self {
        self.declared.iter_mut().for_each(change);
        self
    }

    pub fn stable(self) -> Self {
        self.change(|function| function.volatility = Volatility::Stable)
    }

    pub fn volatile(self) -> Self {
        self.change(|function| function.volatility = Volatility::Volatile)
    }

    /// The function is not strict: it is called with NULL arguments too.
    pub fn accepts_null(self) -> Self {
        self.change(|function| function.strict = false)
    }
}

fn parse(signature: &str, oid: u32, body: Body) -> Option<Function> {
    let (head, result) = signature.rsplit_once(") -> ")?;
    let (name, arguments) = head.split_once('(')?;
    let (schema, name) = name.split_once('.').unwrap_or(("pg_catalog", name));
    let mut function = Function {
        returns_set: matches!(body, Body::Set(_)),
        volatility: Volatility::Immutable,
        strict: true,
        body,
        ..Function::host(oid, schema, name, Vec::new(), Type::VOID)
    };
    for argument in arguments
        .split(", ")
        .filter(|argument| !argument.is_empty())
    {
        function.variadic = argument.starts_with("variadic ");
        let mut parts = argument.trim_start_matches("variadic ").splitn(2, " = ");
        let field = parse_field(parts.next()?)?;
        if let Some(default) = parts.next() {
            let value = (default != "null")
                .then(|| Value::from_text(default, &field.ty, &NoSession))
                .transpose();
            function
                .defaults
                .push(Expr::constant(value.ok()?, field.ty.clone()));
        }
        function.argument_names.push(field.name);
        function.arguments.push(field.ty);
    }
    if function.argument_names.iter().all(String::is_empty) {
        function.argument_names = Vec::new();
    }
    let mut fields: Vec<Field> = result
        .trim_matches(['(', ')'])
        .split(", ")
        .map(parse_field)
        .collect::<Option<_>>()?;
    if fields.len() > 1 {
        function.result = Type::new_record(fields);
    } else {
        let Field { name, ty } = fields.pop()?;
        (function.result, function.result_name) = (ty, Some(name).filter(|name| !name.is_empty()));
    }
    Some(function)
}

fn parse_field(text: &str) -> Option<Field> {
    let (name, ty) = text.split_once(' ').unwrap_or(("", text));
    let ty = match ty.strip_suffix("[]") {
        Some(element) => Type::from_name(element)?.array().ok()?,
        None => Type::from_name(ty)?,
    };
    Some(Field::new(name, ty))
}
