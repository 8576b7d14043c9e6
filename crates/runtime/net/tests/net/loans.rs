//! A busy connection that is lent to another thread.

use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_net::{Lane, Link, Loan};

use crate::rig::{Cluster, Event, Node};

/// Returns whether the loan goes on.
fn take_turn(loan: &mut Loan) -> bool {
    loan.read(true) && loan.write(Waker::noop()).is_some()
}

/// Sends requests until the receiver's connection is lent.
async fn make_busy(link: &Link, receiver: &mut Node) -> Loan {
    loop {
        link.send(Lane::Forward, "request");
        if let Ok(loan) = tokio::time::timeout(Duration::from_millis(1), receiver.loans.recv()).await {
            return loan.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_of_any_size_keep_their_order_while_connections_are_lent_and_taken_back() {
    let cluster = Cluster::new();
    let (mut a, mut b) = (cluster.start("a").await, cluster.start("b").await);
    let link = a.connect(&b).await;
    let message = |number: usize| Bytes::from(vec![number as u8; [10, 5000, 20, 300_000][number % 4]]);
    let (mut loans, mut loan_count) = (Vec::new(), 0);
    for burst in 0..3 {
        let numbers = burst * 200..(burst + 1) * 200;
        numbers.clone().for_each(|number| assert!(link.send(Lane::Forward, message(number))));
        let back = a.network.link(&b.name).map(|_| b.network.link(&a.name));
        back.flatten().inspect(|back| (0..100).for_each(|_| _ = back.send(Lane::Forward, "answer")));
        for number in numbers {
            let received = loop {
                for loan in [a.loans.try_recv(), b.loans.try_recv()].into_iter().flatten() {
                    loans.push(loan);
                    loan_count += 1;
                }
                loans.retain_mut(take_turn);
                if let Ok(received) = tokio::time::timeout(Duration::from_millis(1), b.next_message()).await {
                    break received;
                }
            };
            assert!(received == (Lane::Forward, message(number)), "message {number} differs");
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    assert!(loan_count > 1 && link.is_open(), "{loan_count} loans");
}

#[tokio::test]
async fn a_link_goes_on_although_its_borrower_gives_it_no_turns() {
    let cluster = Cluster::new();
    let (a, mut b) = (cluster.start("a").await, cluster.start("b").await);
    let link = a.connect(&b).await;
    let mut loan = make_busy(&link, &mut b).await;
    link.send(Lane::Control, "still there");
    while b.next_message().await.0 != Lane::Control {}
    assert!(!take_turn(&mut loan) && link.is_open());
}

#[tokio::test]
async fn a_lent_link_ends_when_its_borrower_finds_it_closed() {
    let cluster = Cluster::new();
    let (a, mut b) = (cluster.start("a").await, cluster.start("b").await);
    let link = a.connect(&b).await;
    let mut loan = make_busy(&link, &mut b).await;
    link.close("the test is over");
    while take_turn(&mut loan) {
        tokio::task::yield_now().await;
    }
    while !matches!(b.next().await, Event::Down(_)) {}
}

#[tokio::test]
async fn a_message_that_may_wait_leaves_with_the_next_or_else_in_its_time() {
    let cluster = Cluster::new();
    let (a, mut b) = (cluster.start("a").await, cluster.start("b").await);
    let link = a.connect(&b).await;
    link.send_within(Lane::Control, "routine", Duration::from_secs(3600));
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert_eq!(link.queued_bytes(Lane::Control), 7);
    link.send(Lane::Notify, "pressing");
    assert_eq!([b.next_message().await.1, b.next_message().await.1], ["routine", "pressing"]);
    link.send_within(Lane::Control, "alone", Duration::from_millis(20));
    assert_eq!(tokio::time::timeout(Duration::from_secs(3), b.next_message()).await.unwrap().1, "alone");
}
