//! Who works where, and who calls whom, on a Monday. Every host works out the same from the seed.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::placement::Placement;
use crate::harrowgate::{Lane, Region};

/// One tablet in so many is a visitor, and one in so many works in two regions.
const VISITORS: usize = 10;
const IN_TWO_REGIONS: usize = 20;
/// About how long an average week takes to upload, at any depth.
const UPLOAD_TIME: Duration = Duration::from_secs(8);

pub(super) struct Plan {
    pub(super) depots: usize,
    pub(super) regions: Region,
    pub(super) tablets: Vec<Post>,
}

/// One tablet's part.
pub(super) struct Post {
    /// Its crew's first.
    pub(super) regions: Vec<Region>,
    /// Whether it calls a depot that lacks its crew's region.
    pub(super) is_visitor: bool,
    pub(super) changed_rows: u64,
    pub(super) link_up: Duration,
    /// Whether it names a second depot. If not, it has only the advertised addresses when its own dies.
    pub(super) names_two: bool,
}

impl Plan {
    /// Weeks differ, and are `rows` on average. Tablets link up within `spread`.
    pub(super) fn new(
        seed: u64,
        [depots, regions, tablets]: [usize; 3],
        rows: u64,
        spread: Duration,
    ) -> Self {
        assert!(depots <= regions && regions <= tablets, "none is idle");
        let mut random = SmallRng::seed_from_u64(seed);
        let post = |number: usize| {
            let crew = number * regions / tablets;
            // The next region is another depot's.
            let second = (number % IN_TWO_REGIONS == 6).then_some((crew + 1) % regions);
            let all = [crew].into_iter().chain(second);
            let is_visitor = number % VISITORS == 3;
            Post {
                regions: all.map(|it| it as Region + 1).collect(),
                is_visitor,
                changed_rows: ((rows as f64 * random.random_range(0.25..1.75)) as u64).max(2),
                link_up: spread.mul_f64(random.random()),
                // Every other crew of each depot.
                names_two: !is_visitor && (crew / depots + crew % depots).is_multiple_of(2),
            }
        };
        Self {
            depots,
            regions: regions as Region,
            tablets: (0..tablets).map(post).collect(),
        }
    }

    /// The depot whose invite has `region`.
    pub(super) fn own_depot(&self, region: Region) -> usize {
        (region as usize - 1) % self.depots
    }

    pub(super) fn own_regions(&self, depot: usize) -> Vec<Region> {
        Vec::from_iter((1..=self.regions).filter(|it| self.own_depot(*it) == depot))
    }

    /// The depots that a tablet is given as `--peer`.
    pub(super) fn calls(&self, tablet: usize, placement: &Placement) -> Vec<usize> {
        let post = &self.tablets[tablet];
        let own = self.own_depot(post.regions[0]);
        let holders = placement.holders(post.regions[0]);
        let (copies, others): (Vec<_>, Vec<_>) = (0..self.depots)
            .filter(|it| *it != own)
            .partition(|it| holders.contains(it));
        if post.is_visitor && !others.is_empty() {
            vec![others[tablet / VISITORS % others.len()]]
        } else if post.names_two {
            vec![own, copies[0]]
        } else {
            vec![own]
        }
    }

    /// The tablets that work in `region`, with their numbers.
    pub(super) fn crew(&self, region: Region) -> impl Iterator<Item = (usize, &Post)> {
        let all = self.tablets.iter().enumerate();
        all.filter(move |(_, post)| post.regions.contains(&region))
    }

    /// Its share of the region's rows, which no other tablet changes.
    pub(super) fn lane(&self, tablet: usize, region: Region) -> Lane {
        Lane {
            number: self.crew(region).filter(|(it, _)| *it < tablet).count() as u64,
            of: self.crew(region).count() as u64,
        }
    }

    /// When the last tablet with work in these regions links up.
    pub(super) fn last_link_up(&self, regions: &[Region]) -> Duration {
        let crews = regions.iter().flat_map(|region| self.crew(*region));
        crews
            .map(|(_, post)| post.link_up)
            .max()
            .unwrap_or_default()
    }

    fn posts_of(&self, depot: usize) -> impl Iterator<Item = &Post> {
        let all = self.tablets.iter();
        all.filter(move |post| self.own_depot(post.regions[0]) == depot)
    }

    /// The depot whose own regions bring the most rows.
    pub(super) fn busiest_depot(&self) -> usize {
        let rows = |depot: &usize| self.posts_of(*depot).map(|it| it.changed_rows).sum::<u64>();
        (0..self.depots).max_by_key(rows).expect("there are depots")
    }

    /// When the most of the busiest depot's rows are being uploaded.
    pub(super) fn peak(&self) -> Duration {
        let depot = self.busiest_depot();
        let rows_under_way = |time: &Duration| {
            let is_uploading = |it: &&Post| (it.link_up..it.link_up + UPLOAD_TIME).contains(time);
            let uploading = self.posts_of(depot).filter(is_uploading);
            uploading.map(|it| it.changed_rows).sum::<u64>()
        };
        let times = self.posts_of(depot).map(|it| it.link_up + UPLOAD_TIME / 2);
        times.max_by_key(rows_under_way).expect("it has tablets")
    }
}
