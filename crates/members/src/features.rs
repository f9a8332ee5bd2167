//! The [features](Feature) that the fleet has enabled, and the level of each member.
//!
//! A member's level is a cell of its row, which sync takes to every node. Where there is none, it is the first. A depot writes
//! it for each node that it meets, and a node that meets no depot for itself. It decides only whether a feature's first use
//! waits, and whom collection waits for. What a peer is sent goes by its hello.

use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use siding_crdt::{Feature, Level, Levels};
use siding_store::{NodeId, Snapshot};

use crate::layout;
use crate::membership::Change;
use crate::{Error, Member, Membership, Result, Roster, listed};

/// Periods, and the calendar that says who holds them.
pub const AGEING: &str = "ageing";
pub const ROLES_FEATURE: &str = "roles";
pub const TEST_FEATURE: &str = "test_feature";

/// The name and the level of each. A release that adds one raises [`Levels::THIS_RELEASE`].
const FEATURES: &[(&str, Level)] = &[
    (AGEING, Level::SECOND),
    (ROLES_FEATURE, Level::SECOND),
    (TEST_FEATURE, Level::TEST),
];

/// The later release that a test has this process pose as.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pose {
    /// It syncs with this one.
    Next,
    /// It no longer syncs with this one.
    Distant,
}

impl Pose {
    fn of_this_process() -> Option<Self> {
        static POSE: LazyLock<Option<Pose>> =
            LazyLock::new(|| match &*std::env::var("TEST_SIDING_RELEASE").ok()? {
                "next" => Some(Pose::Next),
                "distant" => Some(Pose::Distant),
                _ => None,
            });
        *POSE
    }
}

/// Those that this process speaks.
pub fn own_levels() -> Levels {
    let (own, newest) = (Levels::THIS_RELEASE, Level::TEST);
    match Pose::of_this_process() {
        None => own,
        Some(Pose::Next) => Levels { newest, ..own },
        Some(Pose::Distant) => Levels {
            oldest: newest,
            newest,
        },
    }
}

/// Those that this process can work with.
pub fn known_features() -> impl Iterator<Item = Feature> {
    let known = FEATURES.iter().filter(|it| it.1 <= own_levels().newest);
    known.map(|&(name, level)| Feature {
        level,
        name: name.to_owned(),
    })
}

/// Fails if a later release has enabled a feature in `snapshot`, whose rules this one would ignore.
pub fn check_features(snapshot: &Snapshot) -> Result<()> {
    let enabled = Roster::new(snapshot).features()?;
    match &Feature::beyond(own_levels().newest, &enabled)[..] {
        [] => Ok(()),
        unknown => Err(Error::LaterFeature(Feature::list(unknown))),
    }
}

/// The enabled features, with the number of rows that they were read from. No such row is ever changed or deleted.
#[derive(Default)]
pub(crate) struct KeptFeatures(Mutex<(u64, Arc<[Feature]>)>);

impl Roster {
    /// Those that are enabled.
    pub fn features(&self) -> siding_store::Result<Vec<Feature>> {
        let mut features = Vec::new();
        for row in self.snapshot.rows(Feature::TABLE).documents() {
            let (key, document) = row?;
            features.extend(Feature::stated_in(key, document.cells()));
        }
        Ok(features)
    }

    /// Whether `node` is too old for one of those, and so is sent no rows.
    pub fn is_too_old(&self, node: NodeId) -> Result<bool> {
        let level = self.member(node)?.map_or(Level::FIRST, |it| it.level);
        Ok(self.features()?.iter().any(|it| it.level > level))
    }
}

impl Change {
    pub(crate) fn enable(&mut self, feature: &Feature) {
        self.state(feature.row(), Feature::STATEMENT, feature);
    }
}

impl Membership {
    /// Those that the newest snapshot has enabled. It seldom reads the disk.
    pub fn features(&self) -> siding_store::Result<Arc<[Feature]>> {
        let (roster, mut kept) = (self.roster(), self.features.0.lock());
        let rows = roster.snapshot.row_count(Feature::TABLE);
        if kept.0 != rows {
            *kept = (rows, roster.features()?.into());
        }
        Ok(kept.1.clone())
    }

    /// The members in good standing that do not speak `wanted`, by name.
    pub fn members_below(&self, wanted: Level) -> Result<Vec<Member>> {
        if wanted == Level::FIRST {
            return Ok(Vec::new());
        }
        let mut members = self.roster().members()?;
        let directory = self.directory()?;
        members.retain(|it| {
            let level = if it.node == self.store.node() {
                own_levels().newest
            } else {
                it.level
            };
            level < wanted && directory.is_standing(it.node)
        });
        members.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(members)
    }

    /// To be called before anything is committed that uses the feature. Enables it, unless a member is too old.
    pub fn use_feature(&self, name: &str) -> Result<()> {
        let Some(feature) = self.feature_to_enable(name)? else {
            return Ok(());
        };
        let too_old = self.members_below(feature.level)?;
        match listed(too_old.iter().map(|it| &it.name)) {
            None => self.enable(&feature),
            Some(nodes) => Err(Error::FeatureWaits {
                feature: feature.name,
                nodes,
            }),
        }
    }

    /// Enables it whoever is too old, and returns those members.
    pub fn enable_feature(&self, name: &str) -> Result<Vec<Member>> {
        let Some(feature) = self.feature_to_enable(name)? else {
            return Ok(Vec::new());
        };
        self.enable(&feature)?;
        self.members_below(feature.level)
    }

    /// `None` if it is enabled already. Fails if this node may not enable it.
    pub fn feature_to_enable(&self, name: &str) -> Result<Option<Feature>> {
        let feature = known_features().find(|it| it.name == name);
        let feature = feature.ok_or_else(|| Error::UnknownFeature(name.to_owned()))?;
        if self.features()?.contains(&feature) {
            return Ok(None);
        }
        let own = self.roster().local()?.ok_or(Error::NotEnrolled)?;
        if own.shut_out.is_some() || !own.may_change_schema() {
            return Err(Error::FeatureNeedsFullDepot(feature.name));
        }
        Ok(Some(feature))
    }

    pub(crate) fn enable(&self, feature: &Feature) -> Result<()> {
        let mut change = Change::default();
        change.enable(feature);
        self.commit(change)
    }

    /// Tells the fleet the newest level that `node` speaks, if that is news. Only a depot may for another node.
    pub fn note_level(&self, node: NodeId, level: Level) -> Result<()> {
        let roster = self.roster();
        if roster.member(node)?.is_none_or(|it| it.level == level) {
            return Ok(());
        }
        if node != self.store.node() {
            self.administrator()?;
        }
        let mut change = Change::default();
        change.replace(node, layout::LEVEL, &level);
        self.commit(change)
    }
}
