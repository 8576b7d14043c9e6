//! Paths that are read again and again, in many documents.

use cellmesh_crdt::{Blob, Part, Unit};
use itertools::Itertools;
use smallvec::SmallVec;

use super::UNIT;
use super::path::{Path, Segment, Selector};
use super::place::Step;
use super::select::select;
use super::stored::Role;
use super::visit::with_root;
use crate::entry::Entry;
use crate::fields::Found;
use crate::number::{Item, is_number_part};

#[derive(Debug)]
pub struct DocumentPaths {
    sources: Vec<Blob>,
    /// The members of the root that the paths lie under, unless one may lead anywhere.
    members: Option<Vec<Vec<u8>>>,
    /// Whether what one finds may depend on other values.
    pub has_filter: bool,
}

impl DocumentPaths {
    pub fn new(sources: Vec<Blob>) -> Result<Self, String> {
        let texts = Vec::from_iter(sources.iter().map(|source| &**source));
        let paths = Path::parse_all(&texts)?;
        let mut selectors = paths.iter().flat_map(|path| &path.segments).flat_map(|segment| &segment.selectors);
        let has_filter = selectors.any(|selector| matches!(selector, Selector::Filter(_)));
        let member = |path: &Path| match path.segments.first()? {
            Segment { descends: false, selectors } if !has_filter => match &selectors[..] {
                [Selector::Key(key)] => Some(key.clone()),
                _ => None,
            },
            _ => None,
        };
        let members = paths.iter().map(member).collect();
        Ok(Self { sources, members, has_filter })
    }

    /// The matches of each, if the key is a document. A path that is too broad for it has none.
    pub fn read(&self, entry: &mut Entry) -> Option<Found> {
        let found = with_root(entry, |root, _| {
            let Some(root) = root else { return Ok(None) };
            let matches = |source: &Blob| {
                let (path, mut matches) = (Path::parse(source).expect("it was parsed before"), SmallVec::new());
                let selected = select(&root, &path.segments, &mut |node| {
                    let json = Blob::new(&node.json());
                    node.meter().hold(size_of::<Blob>() + json.len()).map(|()| matches.push(json))
                });
                selected.map(|()| matches).unwrap_or_default()
            };
            Ok(Some(self.sources.iter().map(matches).collect_vec()))
        });
        found.ok().flatten()
    }

    /// The parts that the matches depend on, if the unit is a document that exists whatever the others are.
    pub fn parts_in<'a>(&self, unit: &'a Unit) -> Option<impl Iterator<Item = &'a Part>> {
        (*unit.name == *UNIT && !unit.versions(&Role::Assigned.at(&[])).is_empty()).then_some(())?;
        Some(unit.parts.iter().filter(|part| {
            let number = is_number_part(part).then(|| Item::all(std::slice::from_ref(*part)).next());
            let mut place = number.flatten().map_or(&*part.name, |item| item.place);
            let member = Step::take(&mut place).and_then(Step::key);
            member.zip(self.members.as_ref()).is_none_or(|(member, chosen)| chosen.iter().any(|it| it == member))
        }))
    }
}
