//! Known bugs, in which a key that was deleted and brought back ends otherwise than it would have without either.

use cellmesh_types::testing::{Cell, merge_all, show};
use itertools::Itertools;

use crate::script::play;

/// Deletes `k` and brings it back, with a client's commands after the first page.
fn delete_and_revive(cell: &mut Cell, meanwhile: &[&str]) {
    let (mut pages, mut cursor) = (Vec::new(), Some(b"0".to_vec()));
    while let Some(from) = cursor {
        let reply = cell.call(&[b"KEY.SAVED", b"k", &from]);
        let [next, page] = reply.as_list().unwrap() else { panic!("{reply:?}") };
        cursor = next.as_bytes().map(<[u8]>::to_vec);
        pages.push(page.as_bytes().unwrap().to_vec());
    }
    assert_eq!(cell.run("DEL k"), "1");
    for (number, page) in pages.iter().enumerate() {
        assert_eq!(show(&cell.call(&[b"KEY.REVIVE", b"k", page])), "1");
        if number == 0 {
            meanwhile.iter().for_each(|line| _ = cell.run(line));
        }
    }
}

/// See `journal/bugs/undelete-1-a-dark-deadline-spares-too-much.md`.
fn check_dark_deadline(shared: &str, unseen: &str, read: &str, due: &str) {
    let [plain, revived] = [false, true].map(|is_revived| {
        let mut cells = play(&format!("{shared}; merge; b: EXPIRE k 25; {unseen}"));
        if is_revived {
            delete_and_revive(&mut cells[0], &[]);
        }
        merge_all(&mut cells);
        cells[0].clock_ms += 50_000;
        cells[0].run(read)
    });
    assert_eq!(plain, due);
    assert_eq!(revived, due, "an expired write stays");
}

#[test]
#[should_panic(expected = "an expired write stays")]
fn a_dark_deadline_takes_the_part_of_a_number_that_it_had_seen() {
    check_dark_deadline("a: INCRBY k 10", "c: INCRBY k 3; a hears c", "GET k", "3");
}

#[test]
#[should_panic(expected = "an expired write stays")]
fn a_dark_deadline_takes_a_member_that_shares_its_heir_with_a_later_one() {
    let unseen = (0..40).map(|member| format!("a: SADD k {member}")).join("; ");
    check_dark_deadline("a: SADD k seen", &unseen, "SCARD k", "40");
}

/// See `journal/bugs/undelete-2-a-push-lands-inside-a-large-list.md`.
#[test]
#[should_panic(expected = "the push is not at the end of a list made by LPUSH")]
fn a_push_between_the_pages_of_a_list_ends_after_them_all() {
    for push in ["RPUSH", "LPUSH"] {
        let [mut cell, ..] = play(&(0..10_050).map(|element| format!("a: {push} k {element}")).join("; "));
        delete_and_revive(&mut cell, &["RPUSH k pushed"]);
        assert_eq!(cell.run("LLEN k"), "10051");
        assert_eq!(cell.run("LPOS k pushed"), "10050", "the push is not at the end of a list made by {push}");
    }
}
