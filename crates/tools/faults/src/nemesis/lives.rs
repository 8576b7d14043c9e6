//! Keys whose life is lengthened on one side of a cut, while the other side writes to them past the old deadline.

use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Client, Cut, Reply, command};
use itertools::Itertools;
use tokio::time::sleep;

use super::{Fault, Nemesis};
use crate::history::{Event, Reads, Source};
use crate::keys::{Action, Element, Key, LIFE_MAX, Model};
use crate::session::outcome;

/// Long enough for both sides to hear of it before the cut.
const SHORT_LIFE: Duration = Duration::from_secs(4);

impl Nemesis<'_> {
    /// The short life is not recorded, so the check after the round demands every write.
    pub(super) async fn lengthen_lives(&self) -> Result<()> {
        let (suite, field, core) = (self.suite, self.any_field(), self.any_core());
        let (name, cut) = (self.name(field), self.pick(&[Cut::Reset, Cut::Stall, Cut::BlackHole]));
        let tags = &suite.cells[field].holds;
        let plans = tags.iter().cartesian_product(Model::ALL).cartesian_product([(core, field), (field, core)]);
        let plans = plans.map(|((tag, model), sides)| (suite.key_apart(*tag, model), sides));
        // An edit of a document that looks expired is refused.
        let suits = |key: &Key| key.model.allows_removal() && !key.needs_document(Action::Add(1));
        let plans = plans.filter(|(key, _)| suits(key) && !matches!(key.model, Model::Within(_))).collect_vec();
        let (mut at_core, mut at_field) = (suite.connect(core).await?, suite.connect(field).await?);
        let keys = plans.iter().map(|(key, _)| *key).collect_vec();
        let mut events = self.add(&mut at_core, core, &keys, 0).await?;
        let shorten = |key: &Key| command!["PEXPIRE", key, SHORT_LIFE.as_millis()];
        at_core.pipeline(&keys.iter().map(shorten).collect_vec()).await?;
        let ended = suite.now() + SHORT_LIFE + LIFE_MAX;
        sleep(SHORT_LIFE / 4).await;
        self.announce(Fault::LongerLives, &format!("{name} ({cut:?})"));
        self.cluster.relay.isolate(name, cut);
        let mut lengthened = Vec::new();
        for (keeper, client) in [(core, &mut at_core), (field, &mut at_field)] {
            let own = plans.iter().filter(|(_, sides)| sides.0 == keeper).collect_vec();
            let lengthen = own.iter().map(|(key, _)| key.command(Action::Prolong(self.pick(&[true, false]))));
            let replies = client.pipeline(&lengthen.collect_vec()).await?;
            // Any other reply says that the key or its deadline had not come, or that its life was over.
            lengthened.extend(
                own.into_iter().zip(replies).filter(|(_, reply)| *reply == Reply::Integer(1)).map(|(plan, _)| *plan),
            );
        }
        for element in 1..=3 {
            for (writer, client) in [(core, &mut at_core), (field, &mut at_field)] {
                let own = lengthened.iter().filter(|(_, sides)| sides.1 == writer).map(|(key, _)| *key).collect_vec();
                events.extend(self.add(client, writer, &own, element).await?);
            }
            // The last write comes when the expired key may have been deleted.
            sleep(ended.saturating_sub(suite.now()).max(SHORT_LIFE)).await;
        }
        self.cluster.relay.rejoin(name);
        suite.log(format_args!("end of LongerLives {name}, with {} of {} keys", lengthened.len(), keys.len()));
        lengthened.iter().for_each(|_| suite.tally("keys whose life was lengthened"));
        let is_lengthened = |(key, _): &(Key, Event)| lengthened.iter().any(|(other, _)| other == key);
        events.into_iter().filter(is_lengthened).for_each(|(key, event)| suite.record(key, event));
        Ok(())
    }

    async fn add(&self, client: &mut Client, cell: usize, keys: &[Key], element: Element) -> Result<Vec<(Key, Event)>> {
        let (action, sent) = (Action::Add(element), self.suite.now());
        let replies = client.pipeline(&keys.iter().map(|key| key.command(action)).collect_vec()).await?;
        let source = Source::Session { cell, opened: sent, reads: Reads::Merged };
        let event = |(key, reply): (&Key, Reply)| {
            (*key, Event::new(source, action, sent..self.suite.now(), outcome(*key, action, &reply, false)))
        };
        Ok(keys.iter().zip(replies).map(event).collect())
    }
}
