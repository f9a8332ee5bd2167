//! `aclexplode`, which takes apart items such as `app=rw/owner`.

use siding_values::{Call, Library, Result, Rows, Type, error};

const LETTERS: &str = "arwdDxtXUCTc";
const PRIVILEGES: &str = "INSERT SELECT UPDATE DELETE TRUNCATE REFERENCES TRIGGER EXECUTE USAGE CREATE TEMPORARY CONNECT";

pub fn declare(library: &mut Library) {
    let signature = "aclexplode(aclitem[]) -> (grantor oid, grantee oid, privilege_type text, is_grantable bool)";
    library.set(signature, explode).stable();
}

fn explode(call: &Call) -> Result<Rows> {
    let role = |name: &str| match name {
        "" => Ok(0),
        _ => call.context.object_oid(&Type::REGROLE, name),
    };
    let mut rows = Vec::new();
    for item in call.array(0).elements() {
        let parts = item.as_str().and_then(|it| it.split_once('='));
        let parts = parts.and_then(|(grantee, rest)| Some((grantee, rest.split_once('/')?)));
        let (grantee, (letters, grantor)) =
            parts.ok_or_else(|| error!(INVALID_TEXT_REPRESENTATION, "malformed aclitem"))?;
        for (letter, privilege) in LETTERS.chars().zip(PRIVILEGES.split(' ')) {
            if let Some((_, after)) = letters.split_once(letter) {
                rows.push(call.record(vec![
                    role(grantor)?.into(),
                    role(grantee)?.into(),
                    privilege.into(),
                    after.starts_with('*').into(),
                ]));
            }
        }
    }
    call.rows(rows)
}
