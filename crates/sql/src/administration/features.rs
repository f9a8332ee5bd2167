//! `siding.features`, and enabling one.

use siding_members::{Feature, ROLES_FEATURE, TEST_FEATURE, known_features, listed};
use siding_tables::{Snapshot, from_members, from_store};
use siding_values::{Body, Call, Library, Result, Value, error};

use super::events::recording;
use super::lasting_administrator;
use crate::functions::void;
use crate::runner::Runner;

pub const COLUMNS: &str = "name text, is_enabled bool, waiting_for _text";

pub fn declare(library: &mut Library) {
    let enable = Body::Scalar(enable_feature);
    (library.declare("siding.enable_feature(name text) -> void", enable))
        .volatile()
        .accepts_null();
    if known_features().any(|it| it.name == TEST_FEATURE) {
        let first_use = |call: &Call| {
            let membership = lasting_administrator(call)?.engine().network.membership();
            void(membership.use_feature(TEST_FEATURE).map_err(from_members))
        };
        (library.scalar("siding.use_test_feature() -> void", first_use)).volatile();
    }
}

fn enable_feature(call: &Call) -> Result<Value> {
    let runner = lasting_administrator(call)?;
    let membership = runner.engine().network.membership();
    let new = (membership.feature_to_enable(call.text(0))).map_err(from_members)?;
    if let Some(feature) = &new {
        take_schema_from_too_old(runner, feature)?;
    }
    let too_old = recording(call, |_| {
        (membership.enable_feature(call.text(0))).map_err(from_members)
    })?;
    if call.text(0) == ROLES_FEATURE && runner.transaction.require_full_depot().is_ok() {
        runner.record_owners_of_earlier_functions()?;
        if new.is_some() {
            runner.record_earlier_views()?;
        }
    }
    if let Some(nodes) = listed(too_old.iter().map(|it| &it.name)) {
        let warning = error!(
            WARNING,
            "these nodes receive no rows until they are upgraded: {nodes}"
        );
        runner.warn(warning.with_hint("They still serve their clients and deliver their work."));
    }
    void(Ok(()))
}

/// An owner that is too old would hear of no request, and would go on changing the schema by the old rules.
/// Until the feature is enabled it can still hand the schema over.
fn take_schema_from_too_old(runner: &Runner, feature: &Feature) -> Result<()> {
    let (database, network) = (&runner.engine().database, &runner.engine().network);
    let owner = database.schema_owner()?;
    let too_old = (network.membership().members_below(feature.level)).map_err(from_members)?;
    if let Some(owner) = too_old.iter().find(|it| Some(it.node) == owner) {
        database.take_schema(runner.session.connection.interrupt(), None)?;
        let name = &owner.name;
        runner.warn(error!(
            WARNING,
            "this depot has taken the schema from \"{name}\", which is too old to own it"
        ));
    }
    Ok(())
}

/// Those that this release knows, and those that it has been told that it is too old for.
pub fn rows(runner: &Runner, _: &Snapshot) -> Result<Vec<Vec<Value>>> {
    let network = &runner.engine().network;
    let (membership, unknown) = (network.membership(), network.unknown_features());
    let enabled = membership.features().map_err(from_store)?;
    let row = |feature: Feature| {
        let is_unknown = unknown.contains(&feature);
        let mut too_old = membership
            .members_below(feature.level)
            .map_err(from_members)?;
        // It has not heard who else has been upgraded.
        if is_unknown {
            too_old.retain(|it| it.node == runner.engine().database.store().node());
        }
        let names = too_old.into_iter().map(|it| it.name);
        let is_enabled = is_unknown || enabled.contains(&feature);
        Ok(vec![
            feature.name.into(),
            is_enabled.into(),
            Value::array(names),
        ])
    };
    known_features().chain(unknown.clone()).map(row).collect()
}
