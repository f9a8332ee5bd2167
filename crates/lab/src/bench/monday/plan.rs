//! Who holds what and who calls whom on a Monday. Every host works out the same from the seed.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harrowgate::{Lane, Region};

/// One tablet in so many is a visitor, and one in so many works in two regions.
const VISITORS: usize = 10;
const IN_TWO_REGIONS: usize = 20;
/// A crew has up to eight tablets, and 3,000 make 400 crews.
const TABLETS_IN_TWO_CREWS: usize = 15;

pub(super) struct Plan {
    pub(super) depots: usize,
    pub(super) regions: Region,
    pub(super) tablets: Vec<Post>,
}

/// One tablet's part.
pub(super) struct Post {
    /// Its crew's first.
    pub(super) regions: Vec<Region>,
    /// The depots that it names.
    pub(super) calls: [usize; 2],
    /// Whether neither holds its crew's region.
    pub(super) is_visitor: bool,
    pub(super) changed_rows: u64,
    pub(super) link_up: Duration,
}

impl Plan {
    /// Weeks differ, and are `rows` on average. Tablets link up within `spread`.
    pub(super) fn new(
        seed: u64,
        depots: usize,
        tablets: usize,
        rows: u64,
        spread: Duration,
    ) -> Self {
        assert!(
            depots >= 4,
            "a visitor names two depots that lack its region"
        );
        let regions = (2 * tablets).div_ceil(TABLETS_IN_TWO_CREWS).max(depots);
        let mut plan = Self {
            depots,
            regions: regions as Region,
            tablets: Vec::new(),
        };
        let mut random = SmallRng::seed_from_u64(seed);
        for number in 0..tablets {
            let region = (number * regions / tablets) as Region + 1;
            let is_visitor = number % VISITORS == 3;
            let mut calls = plan.holders(region);
            if is_visitor {
                let onwards = (1..depots).map(|step| (calls[0] + step) % depots);
                let others = Vec::from_iter(onwards.filter(|it| *it != calls[1]));
                let first = random.random_range(0..others.len());
                calls = [first, (first + 1) % others.len()].map(|it| others[it]);
            }
            // The next region is another depot's.
            let second = (number % IN_TWO_REGIONS == 6).then_some(region % plan.regions + 1);
            plan.tablets.push(Post {
                regions: [region].into_iter().chain(second).collect(),
                calls,
                is_visitor,
                changed_rows: ((rows as f64 * random.random_range(0.25..1.75)) as u64).max(2),
                link_up: spread.mul_f64(random.random()),
            });
        }
        plan
    }

    /// A region's own depot, and the one with its second copy. One depot's second copies are spread over the others.
    pub(super) fn holders(&self, region: Region) -> [usize; 2] {
        let number = region as usize - 1;
        let (own, position) = (number % self.depots, number / self.depots);
        [own, (own + 1 + position % (self.depots - 1)) % self.depots]
    }

    pub(super) fn regions_of(&self, depot: usize) -> Vec<Region> {
        Vec::from_iter((1..=self.regions).filter(|it| self.holders(*it).contains(&depot)))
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

    /// The depot whose own regions bring the most rows.
    pub(super) fn busiest_depot(&self) -> usize {
        let mut rows = vec![0; self.depots];
        for post in &self.tablets {
            rows[self.holders(post.regions[0])[0]] += post.changed_rows;
        }
        (0..self.depots)
            .max_by_key(|it| rows[*it])
            .expect("there are depots")
    }
}
