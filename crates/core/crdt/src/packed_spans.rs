//! Spans in few bytes, for `#[serde(with)]` in messages. A tag takes 6 bytes in place of 24.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ring::KEY_BITS;
use crate::{Border, Position, Span, short_list};

/// The form of some spans in a message.
pub struct PackedSpans;

/// Where a span starts is given as the number of tags since the last such start.
#[derive(Serialize, Deserialize)]
enum PackedSpan {
    Tag(u64),
    /// With their number.
    Tags(u64, u64),
    Other(Span),
}

/// The number of tags before the border, if it cuts none.
fn tags_before(border: &Border) -> Option<u64> {
    let position = border.position().filter(|at| Border::before(*at.tag_range().start()) == *border)?;
    Some(position.0 >> KEY_BITS)
}

impl PackedSpans {
    /// They are shortest in order.
    pub fn serialize<'a, S: Serializer>(
        spans: impl IntoIterator<Item = &'a Span>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut last = 0;
        serializer.collect_seq(spans.into_iter().map(|span| {
            let Some((start, end)) = tags_before(&span.start).zip(tags_before(&span.end)) else {
                return PackedSpan::Other(span.clone());
            };
            match (start.wrapping_sub(std::mem::replace(&mut last, start)), end.saturating_sub(start)) {
                (step, 1) => PackedSpan::Tag(step),
                (step, count) => PackedSpan::Tags(step, count),
            }
        }))
    }

    /// Reads what [`Self::serialize`] wrote, but for empty spans.
    pub fn deserialize<'a, T: FromIterator<Span>, D: Deserializer<'a>>(deserializer: D) -> Result<T, D::Error> {
        let mut last = 0_u64;
        let spans = short_list(deserializer)?.into_iter().map(|packed| {
            let (step, count) = match packed {
                PackedSpan::Tag(step) => (step, 1),
                PackedSpan::Tags(step, count) => (step, count),
                PackedSpan::Other(span) => return span,
            };
            last = last.wrapping_add(step);
            let [start, end] = [last, last.wrapping_add(count)].map(|tags| Border::before(Position(tags << KEY_BITS)));
            start..end
        });
        Ok(spans.filter(|span| !span.is_empty()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{RING, Spans};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Message(#[serde(with = "PackedSpans")] Vec<Span>);

    #[test]
    fn spans_come_back_in_any_order_and_a_tag_takes_six_bytes() {
        let tags = Spans::from_iter((0..1000).map(|tag| Border::around(Position::of_tag(tag.to_string().as_bytes()))));
        let message =
            Message(tags.into_iter().chain([RING.clone(), Border::around_key(Position::of(b"key"), b"key")]).collect());
        let bytes = postcard::to_stdvec(&message).expect("it is plain data");
        assert!(bytes.len() < 6100, "{} bytes", bytes.len());
        assert_eq!(postcard::from_bytes(&bytes), Ok(message));
        assert!(postcard::from_bytes::<Message>(&[2, 0, 0, 0]).is_err());
    }
}
