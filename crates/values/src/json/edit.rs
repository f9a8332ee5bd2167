//! Changing one part of a `jsonb`, found by a path of keys and indexes.

use super::{Json, compare_keys};
use crate::value::{check_depth, check_length};
use crate::{Result, Text, Value, bail, error};

/// What to do at the end of a path.
pub(crate) enum Edit {
    Delete,
    /// Does nothing if there is no such part.
    Replace(Json),
    /// Adds the part if only the last step is missing.
    Set(Json),
    Insert {
        value: Json,
        after: bool,
    },
    /// Adds all that is missing, as an assignment to a subscript does.
    Assign(Json),
}

impl Json {
    pub(crate) fn edit(&mut self, path: &[Value], edit: Edit) -> Result<()> {
        check_depth(path.len())?;
        self.edit_from(0, path, edit)
    }

    fn edit_from(&mut self, depth: usize, path: &[Value], edit: Edit) -> Result<()> {
        let step = match path.get(depth) {
            None => return Ok(()),
            Some(Value::Int(index)) => index.to_string().into(),
            Some(Value::Text(key)) => key.clone(),
            Some(_) => bail!(
                NULL_VALUE_NOT_ALLOWED,
                "path element at position {} is null",
                depth + 1
            ),
        };
        let next = path.get(depth + 1);
        let filler = match (next, &edit) {
            (Some(Value::Int(_)), Edit::Assign(_)) => Some(Json::Array(Vec::new())),
            (_, Edit::Assign(_)) => Some(Json::Object(Vec::new())),
            _ => None,
        };
        let child = match self {
            Json::Object(members) if next.is_none() => return edit_member(members, step, edit),
            Json::Object(members) => match (
                members.binary_search_by(|(key, _)| compare_keys(key, &step)),
                filler,
            ) {
                (Ok(position), _) => &mut members[position].1,
                (Err(position), Some(filler)) => {
                    &mut members.insert_mut(position, (step, filler)).1
                }
                (Err(_), None) => return Ok(()),
            },
            Json::Array(elements)
                if depth == 0
                    && elements.is_empty()
                    && matches!(edit, Edit::Delete | Edit::Replace(_)) =>
            {
                return Ok(());
            }
            Json::Array(elements) => {
                let index = step.trim_ascii_start().parse::<i32>().map_err(|_| {
                    let position = depth + 1;
                    error!(
                        INVALID_TEXT_REPRESENTATION,
                        "path element at position {position} is not an integer: \"{step}\""
                    )
                })?;
                let position = i64::from(index) + if index < 0 { elements.len() as i64 } else { 0 };
                if let Some(filler) = filler {
                    pad(elements, position, filler)?;
                }
                match usize::try_from(position)
                    .ok()
                    .filter(|&position| position < elements.len())
                {
                    _ if next.is_none() => {
                        edit_element(elements, position, edit);
                        return Ok(());
                    }
                    Some(position) => &mut elements[position],
                    None => return Ok(()),
                }
            }
            _ if filler.is_some() => bail!(INVALID_PARAMETER_VALUE, "cannot replace existing key"),
            _ => return Ok(()),
        };
        child.edit_from(depth + 1, path, edit)
    }
}

/// Lengthens an array, if need be, with nulls and then `last` at `position`.
fn pad(elements: &mut Vec<Json>, position: i64, last: Json) -> Result<()> {
    let Ok(position) = usize::try_from(position) else {
        bail!(INVALID_PARAMETER_VALUE, "path element is out of range")
    };
    if position >= elements.len() {
        check_length(position * size_of::<Json>())?;
        elements.resize(position, Json::Null);
        elements.push(last);
    }
    Ok(())
}

fn edit_member(members: &mut Vec<(Text, Json)>, key: Text, edit: Edit) -> Result<()> {
    match (
        members.binary_search_by(|(known, _)| compare_keys(known, &key)),
        edit,
    ) {
        (Ok(position), Edit::Delete) => drop(members.remove(position)),
        (Ok(_), Edit::Insert { .. }) => {
            bail!(INVALID_PARAMETER_VALUE, "cannot replace existing key")
        }
        (Ok(position), Edit::Replace(value) | Edit::Set(value) | Edit::Assign(value)) => {
            members[position].1 = value
        }
        (Err(_), Edit::Delete | Edit::Replace(_)) => {}
        (Err(position), Edit::Set(value) | Edit::Assign(value) | Edit::Insert { value, .. }) => {
            members.insert(position, (key, value))
        }
    }
    Ok(())
}

fn edit_element(elements: &mut Vec<Json>, position: i64, edit: Edit) {
    let nearest = position.clamp(0, elements.len() as i64) as usize;
    match ((0..elements.len() as i64).contains(&position), edit) {
        (true, Edit::Delete) => drop(elements.remove(nearest)),
        (true, Edit::Insert { value, after }) => {
            elements.insert(nearest + usize::from(after), value)
        }
        (true, Edit::Replace(value) | Edit::Set(value) | Edit::Assign(value)) => {
            elements[nearest] = value
        }
        (false, Edit::Delete | Edit::Replace(_)) => {}
        (false, Edit::Set(value) | Edit::Assign(value) | Edit::Insert { value, .. }) => {
            elements.insert(nearest, value)
        }
    }
}
