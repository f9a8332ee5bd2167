//! Whose code is running.
//!
//! The owner of a table or of a function can put a trigger on it, or
//! replace it. That code then runs in other roles' sessions. It may read and write rows
//! there, but must not use that role's right to change roles or the fleet.
//!
//! So a node notes, in its own key space, who created each version of a function *here*, and a depot
//! tells the fleet of its superusers' too. Only the client's own statements, and functions by its login
//! or by such a superuser that those call, have the right.
//! Triggers, views, defaults and checks never have it, nor has anything that they call.

use siding_tables::catalog::Function;
use siding_values::{Result, builtins, error};

use crate::runner::Runner;
use crate::{functions, system};

const KEY_PREFIX: &[u8] = b"sql/author/";

/// Stands for the author of a superuser's function. No role has an empty name.
const SUPERUSER: &str = "";

/// It changes with all that decides what a function does, and which calls reach it.
fn author_key(function: &Function) -> Vec<u8> {
    let routine = &function.routine;
    let parameters = routine.parameters.iter();
    let parameters =
        Vec::from_iter(parameters.map(|it| (&it.name, it.data_type.oid(), &it.default)));
    let name = (function.oid, function.schema, &function.name);
    let meaning = (name, parameters, &routine.body, &routine.settings);
    let bytes = postcard::to_stdvec(&meaning).expect("texts and numbers can be serialised");
    [KEY_PREFIX, blake3::hash(&bytes).as_bytes()].concat()
}

impl Runner {
    /// Notes that the current role has written `function`, unless another's code has made it do so.
    pub fn note_author(&self, function: &Function) -> Result<()> {
        if self.runs_foreign_code.get() {
            return Ok(());
        }
        let key = author_key(function);
        if !self.is_superuser() {
            self.transaction
                .put_local(&key, self.values().current_user.as_bytes().to_vec());
            return Ok(());
        }
        self.transaction.put_local(&key, SUPERUSER.into());
        if self.transaction.holds_everything() {
            self.transaction
                .endorse(function.oid, &key[KEY_PREFIX.len()..])?;
        }
        Ok(())
    }

    /// Has a function keep its author, if that is who has altered or renamed it.
    pub fn keep_author(&self, old: &Function, new: &Function) -> Result<()> {
        if self.is_own_function(old)? {
            self.note_author(new)?;
        }
        Ok(())
    }

    /// Whether this session's login, or a superuser of this node or of a depot, has written `function`.
    pub fn is_own_function(&self, function: &Function) -> Result<bool> {
        let key = author_key(function);
        if self
            .transaction
            .is_endorsed(function.oid, &key[KEY_PREFIX.len()..])?
        {
            return Ok(true);
        }
        let author = self.transaction.local(&key)?;
        // With an owner's rights, the login's code is another's.
        let lender = self.lender();
        let login = lender.as_deref().unwrap_or(&self.session.activity.user);
        Ok(author.is_some_and(|name| name == SUPERUSER.as_bytes() || name == login.as_bytes()))
    }

    /// Takes in that another's `function` is being called.
    ///
    /// An administrator's procedure runs `EXECUTE format('CREATE ROLE %I', name)`. A writer creates a
    /// `format(text, text)`, which matches better than the built-in one, and so chooses what is executed.
    /// A transaction that has called such a function by a built-in name can therefore administer no more.
    ///
    /// A writer can as well overload or replace any function of the schema. So whatever the function's
    /// name, the texts that the transaction goes on to `EXECUTE` count as another's code.
    pub fn note_call(&self, function: &Function) {
        if self.runs_foreign_code.get() || self.impostor.borrow().is_some() {
            return;
        }
        self.has_called_foreign_code.set(true);
        let is_built_in = [builtins(), functions::library(), system::functions()]
            .into_iter()
            .flat_map(|library| library.named(&function.name))
            .any(|it| it.schema == "pg_catalog");
        if is_built_in {
            self.impostor.replace(Some(function.name.to_string()));
        }
    }

    /// Runs a DO block. One that the client has sent takes no arguments, so no function that an earlier
    /// statement called can have chosen what it executes.
    pub fn apart_from_earlier_calls<T>(&self, block: impl FnOnce() -> T) -> T {
        if self.depth.get() > 0 {
            return block();
        }
        let had_called = self.has_called_foreign_code.replace(false);
        let outcome = block();
        self.has_called_foreign_code
            .update(|has_called| has_called || had_called);
        outcome
    }

    /// Runs `work`, as another's code if `is_foreign` or if such code has called it.
    pub fn foreign_if<T>(&self, is_foreign: bool, work: impl FnOnce() -> T) -> T {
        let was_foreign = self.runs_foreign_code.get();
        self.runs_foreign_code.set(was_foreign || is_foreign);
        let outcome = work();
        self.runs_foreign_code.set(was_foreign);
        outcome
    }

    /// Fails if code that someone else may have written is running.
    pub fn check_own_code(&self, action: &str) -> Result<()> {
        if let Some(name) = &*self.impostor.borrow() {
            let error = error!(
                INSUFFICIENT_PRIVILEGE,
                "a transaction that has called another role's {name}() in place of the built-in one cannot {action}"
            );
            return Err(
                error.with_hint(format!("Call pg_catalog.{name}(), or drop that function."))
            );
        }
        if !self.runs_foreign_code.get() {
            return Ok(());
        }
        let mut error = error!(
            INSUFFICIENT_PRIVILEGE,
            "a trigger, a view, a default, a check or another role's function cannot {action}"
        );
        if self.has_called_foreign_code.get() {
            error = error.with_detail(
                "Nor can an EXECUTE in a transaction that has called such a function, which may have chosen its text.",
            );
        }
        Err(error.with_hint(
            "Run the statement directly, or from a function that a superuser has created on this node or on a depot.",
        ))
    }
}
