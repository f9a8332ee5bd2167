//! A parameter that is called `_written_at` or `_written_by`.
//!
//! The bare name means the parameter, as it did before there were such columns. But to 0.4.0 it meant the column. So a
//! function that shows any sign of meaning that is refused, since a wrong guess can delete every row.

use siding_tables::catalog::Function;
use siding_values::{Result, error};

use super::is_output;

pub(super) fn check(function: &Function) -> Result<()> {
    let routine = &function.routine;
    for parameter in &routine.parameters {
        let Some(name @ ("_written_at" | "_written_by")) = parameter.name.as_deref() else {
            continue;
        };
        let body = routine.body.to_ascii_lowercase();
        let is_bare = body
            .match_indices(name)
            .any(|(at, _)| !body[..at].ends_with('.'));
        let number = routine.inputs().position(|it| it.name == parameter.name);
        let has_other_name = number.is_some_and(|it| body.contains(&format!("${}", it + 1)))
            || body.contains(&format!("{}.{name}", function.name));
        let may_return_column = routine.language != "sql" && is_output(parameter);
        if is_bare && (has_other_name || may_return_column || body.contains("use_column")) {
            let error = error!(
                AMBIGUOUS_COLUMN,
                "\"{name}\" in function {}() could be its parameter or a table's column",
                function.name
            );
            return Err(error.with_hint("Give the parameter another name."));
        }
    }
    Ok(())
}
