//! Input that is deep, or that makes much from little, costs an error and nothing more. These run on a test thread's
//! small stack, as merges do.

use siding_values::{Coercion, Expr, Json, NoSession, Result, Subscript, Type, Value, cell, key};

fn call(name: &str, arguments: Vec<Expr>) -> Expr {
    Expr::call(name, arguments, &NoSession).unwrap()
}

fn number(number: i32) -> Expr {
    Expr::constant(number, Type::INT4)
}

fn read(text: &str, ty: &Type) -> Result<Value> {
    Value::from_text(text, ty, &NoSession)
}

fn state(result: Result<Value>) -> String {
    result.map_or_else(|error| error.state.to_string(), |_| "a value".to_owned())
}

#[test]
fn deep_input_is_refused() {
    assert_eq!(state(read(&"[".repeat(100_000), &Type::JSON)), "54001");
    assert_eq!(
        state(read(&"{\"a\":".repeat(100_000), &Type::JSONB)),
        "54001"
    );
    assert_eq!(state(read(&"(".repeat(100_000), &Type::JSONPATH)), "54001");
    assert_eq!(
        state(read(&("1+".repeat(100_000) + "1"), &Type::JSONPATH)),
        "54001"
    );
    assert_eq!(
        state(read(&"{".repeat(100_000), &Type::INT4_ARRAY)),
        "54000"
    );
    let pattern = Expr::string(&("(".repeat(5000) + &")".repeat(5000)));
    assert_eq!(
        state(call("~", vec![Expr::string(""), pattern]).eval(&[], &NoSession)),
        "2201B"
    );
}

#[test]
fn the_deepest_document_can_be_stored_and_indexed() {
    let text = "[".repeat(1000) + &"]".repeat(1000);
    let value = Value::from(text.parse::<Json>().unwrap());
    key::encode(&value, key::Order::ASCENDING, &mut Vec::new());
    assert_eq!(
        cell::decode(&cell::to_vec(&value), &Type::JSONB)
            .unwrap()
            .to_text(&Type::JSONB, &NoSession),
        text
    );
    let deeper = call(
        "jsonb_build_array",
        vec![Expr::constant(value, Type::JSONB)],
    );
    assert_eq!(state(deeper.eval(&[], &NoSession)), "54001");
}

#[test]
fn a_small_expression_cannot_make_a_huge_value() {
    let megabyte = || Expr::constant("a".repeat(1 << 20), Type::TEXT);
    let cast = |text: &str, ty: Type| {
        Expr::constant(text, Type::TEXT)
            .coerce(&ty, Coercion::Explicit, &NoSession)
            .unwrap()
    };
    let expressions = [
        call("repeat", vec![Expr::string("ab"), number(i32::MAX)]),
        call("lpad", vec![Expr::string("a"), number(i32::MAX)]),
        call("format", vec![Expr::string("%2000000000s"), number(1)]),
        call("replace", vec![megabyte(), Expr::string("a"), megabyte()]),
        call(
            "array_fill",
            vec![
                megabyte(),
                Expr::constant(Value::array([1000]), Type::INT4_ARRAY),
            ],
        ),
        Expr::array(vec![megabyte(); 1000], None, &NoSession).unwrap(),
        (0..40).fold(Expr::string("a b"), |inner, _| Expr::row(vec![inner])),
        cast(&format!("[{}1]", "1e-16000,".repeat(20_000)), Type::JSONB),
        cast(
            &format!("{{{}1}}", "1e-16000,".repeat(20_000)),
            Type::NUMERIC.array().unwrap(),
        ),
    ];
    for (index, expr) in expressions.iter().enumerate() {
        assert_eq!(
            state(expr.eval(&[], &NoSession)),
            "54000",
            "expression {index}"
        );
    }
}

#[test]
fn an_array_is_measured_anew_after_an_assignment() {
    let array = Value::array(["a", "b"]);
    let before = array.memory_size();
    let megabyte = Expr::constant("a".repeat(1 << 20), Type::TEXT);
    let assignment = Expr::constant(array, Type::TEXT_ARRAY)
        .assign_subscript(vec![Subscript::Index(number(1))], megabyte, &NoSession)
        .unwrap();
    let after = assignment.eval(&[], &NoSession).unwrap().memory_size();
    assert!(after >= before + (1 << 20), "{before} grew to {after}");
}
