//! Links between real sockets on loopback.
#![allow(clippy::unwrap_used)]

mod loans;
mod rig;

use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Border, Position, Spans, Tier, protocol};
use cellmesh_harness::{Cut, Relay};
use cellmesh_net::Lane;
use rig::{Cluster, Event};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[tokio::test]
async fn messages_of_any_size_arrive_in_order_and_urgent_ones_overtake() {
    let cluster = Cluster::new();
    let (mut ship, mut a) = (cluster.start("ship").await, cluster.start("a").await);
    let link = ship.connect(&a).await;
    let large: Bytes = (0..5_000_000u32).map(|number| (number % 251) as u8).collect();
    let bulk = [large, Bytes::new(), "last".into()];
    bulk.iter().for_each(|message| assert!(link.send(Lane::SyncBulk, message.clone())));
    link.send(Lane::Control, "urgent");

    assert_eq!(a.next_message().await, (Lane::Control, "urgent".into()));
    for message in bulk {
        assert_eq!(a.next_message().await, (Lane::SyncBulk, message));
    }
    assert_eq!([ship.next().await, ship.next().await], [Event::Up(link.id()), Event::Ready(Lane::SyncBulk)]);
    assert_eq!((link.peer_tier(), a.network.link(&ship.name).unwrap().peer_tier()), (Tier::Core, Tier::Field));
    assert!((5_000_000..5_100_000).contains(&a.network.bytes_received()));
}

#[tokio::test]
async fn a_ships_thousand_tags_cross_once_however_many_messages_list_them() {
    let cluster = Cluster::new();
    let (mut ship, mut a) = (cluster.start("ship").await, cluster.start("a").await);
    let held = Spans::from_iter((0..1000_u32).map(|tag| Border::around(Position::of_tag(&tag.to_le_bytes()))));
    let list = Bytes::from(postcard::to_extend(&held, Vec::new()).unwrap());
    ship.network.set_held(&held);
    ship.network.require_protocol(protocol::V8);
    let link = ship.connect(&a).await;
    for lane in [Lane::Control, Lane::Goals, Lane::SyncControl] {
        link.send(lane, list.clone());
        assert_eq!(a.next_message().await, (lane, list.clone()));
        a.network.link(&ship.name).unwrap().send(lane, list.clone());
        assert_eq!(ship.next_message().await, (lane, list.clone()));
    }
    let bytes = a.network.bytes_received() + ship.network.bytes_received();
    assert!(bytes < list.len() as u64 / 2, "{bytes} bytes for six lists of {}", list.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn cells_that_dial_each_other_at_once_agree_on_one_link() {
    let cluster = Cluster::new();
    for _ in 0..50 {
        let (mut a, mut b) = (cluster.start("a").await, cluster.start("b").await);
        let (from_a, from_b) = tokio::join!(a.connect(&b), b.connect(&a));
        assert!(from_a.send(Lane::Raft, "from a") && from_b.send(Lane::Raft, "from b"));
        assert_eq!(
            [a.next().await, a.next().await],
            [Event::Up(from_a.id()), Event::Message(Lane::Raft, "from b".into())]
        );
        assert_eq!(
            [b.next().await, b.next().await],
            [Event::Up(from_b.id()), Event::Message(Lane::Raft, "from a".into())]
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_field_cell_and_a_core_cell_that_dial_each_other_at_once_end_with_one_link() {
    let cluster = Cluster::new();
    for _ in 0..20 {
        let (ship, mut a) = (cluster.start("ship").await, cluster.start("a").await);
        ship.network.set_address(&a.name, a.address);
        a.network.set_address(&ship.name, ship.address);
        let _wants = (ship.network.want(&a.name), a.network.want(&ship.name));
        let repeat = async {
            loop {
                ship.network.connect(&"a".into()).await.send(Lane::Control, "from ship");
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            () = repeat => {}
            message = a.next_message() => assert_eq!(message.1, "from ship"),
        }
    }
}

#[tokio::test]
async fn data_from_after_a_finish_waits_until_the_receiver_has_it_too() {
    let cluster = Cluster::new();
    let (a, mut b) = (cluster.start("a").await, cluster.start("b").await);
    b.network.take_forms_up_to(protocol::OLDEST);
    let link = a.connect(&b).await;
    link.send(Lane::SyncBulk, "old form");
    assert_eq!(b.next_message().await, (Lane::SyncBulk, "old form".into()));

    a.network.require_protocol(protocol::latest());
    let held = [Lane::Forward, Lane::Fetch, Lane::SyncBulk, Lane::SyncBulk, Lane::Fill, Lane::Courier];
    for (index, lane) in held.into_iter().enumerate() {
        link.send(lane, index.to_string());
    }
    while b.network.protocol_of_peers() < protocol::latest() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    for lane in [Lane::Control, Lane::Raft, Lane::Goals] {
        link.send(lane, "passes");
        assert_eq!(b.next_message().await, (lane, "passes".into()));
    }
    b.network.take_forms_up_to(protocol::latest());
    for (index, lane) in held.into_iter().enumerate() {
        assert_eq!(b.next_message().await, (lane, index.to_string().into()));
    }
}

#[tokio::test]
async fn a_restarted_cell_replaces_its_old_link() {
    let cluster = Cluster::new();
    let (old, new, mut a) = (cluster.start("ship").await, cluster.start("ship").await, cluster.start("a").await);
    let old_link = old.connect(&a).await;
    let Event::Up(first) = a.next().await else { panic!("no link") };
    let new_link = new.connect(&a).await;
    assert_eq!(a.next().await, Event::Down(first));
    assert!(matches!(a.next().await, Event::Up(second) if second > first));
    old_link.send(Lane::Control, "from the old process");
    new_link.send(Lane::Control, "from the new one");
    assert_eq!(a.next().await, Event::Message(Lane::Control, "from the new one".into()));
}

#[tokio::test]
async fn silence_after_an_answer_is_no_stall() {
    let cluster = Cluster::new();
    let (mut a, b, relay) = (cluster.start("a").await, cluster.start("b").await, Relay::default());
    a.network.set_address(&b.name, relay.route("a", "b", b.address).unwrap());
    let link = a.network.connect(&b.name).await;
    relay.isolate("a", Cut::Stall);
    link.answer("reply");
    assert_eq!([a.next().await, a.next().await], [Event::Up(link.id()), Event::Down(link.id())]);
}

#[tokio::test]
async fn a_silent_link_stalls_then_ends_and_is_dialed_again() {
    let cluster = Cluster::new();
    let (mut ship, mut a) = (cluster.start("ship").await, cluster.start("a").await);
    let relay = Relay::default();
    ship.network.set_address(&a.name, relay.route("ship", "a", a.address).unwrap());
    let _want = ship.network.want(&a.name);
    let link = ship.network.connect(&a.name).await;
    assert_eq!(ship.next().await, Event::Up(link.id()));

    relay.isolate("ship", Cut::Stall);
    link.send(Lane::Forward, "request");
    assert_eq!([ship.next().await, ship.next().await], [Event::Stalled(true), Event::Down(link.id())]);
    assert!(!link.send(Lane::Forward, "too late"));

    relay.heal();
    ship.network.connect(&a.name).await.send(Lane::Control, "back");
    while a.next_message().await != (Lane::Control, "back".into()) {}
}

#[tokio::test]
async fn a_cell_that_is_shut_out_loses_its_link_and_is_told_why() {
    let cluster = Cluster::new();
    let (ship, mut a) = (cluster.start("ship").await, cluster.start("a").await);
    let _want = ship.network.want(&a.name);
    ship.connect(&a).await;
    assert!(matches!(a.next().await, Event::Up(_)));
    a.network.set_admission(|peer| Err(format!("{} is retired", peer.name)));
    ship.fails_with("refused: ship is retired").await;
    assert!(a.network.links().is_empty());
}

#[tokio::test]
async fn a_doubted_cell_is_heard_only_on_the_control_lane_until_its_next_link() {
    let cluster = Cluster::new();
    let (thief, mut a) = (cluster.start("b").await, cluster.start("a").await);
    a.network.set_doubted([thief.name.clone()].into());
    let link = thief.connect(&a).await;
    assert!(link.send(Lane::Raft, "unheard") && link.send(Lane::Forward, "unheard"));
    tokio::time::sleep(Duration::from_millis(200)).await;
    link.send(Lane::Control, "heard");
    assert_eq!(a.next_message().await, (Lane::Control, "heard".into()));
    a.network.set_doubted([].into());
    assert!(matches!(a.next().await, Event::Down(_)));
    while link.is_open() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    thief.connect(&a).await.send(Lane::Raft, "heard");
    assert_eq!(a.next_message().await, (Lane::Raft, "heard".into()));
}

#[tokio::test]
async fn a_field_cell_speaks_before_its_welcome_but_not_again_after_a_refusal() {
    let cluster = Cluster::new();
    let (mut ship, mut a) = (cluster.start("ship").await, cluster.start("a").await);
    a.network.set_admission(|_| Err("not yet".into()));
    let _want = ship.network.want(&a.name);
    ship.network.set_address(&a.name, a.address);
    let Event::Up(hasty) = ship.next().await else { panic!("no link") };
    ship.network.link(&a.name).inspect(|link| _ = link.send(Lane::Control, "unheard"));
    assert_eq!(ship.next().await, Event::Down(hasty));
    ship.fails_with("refused: not yet").await;
    a.network.set_admission(|_| Err("still not".into()));
    ship.fails_with("refused: still not").await;

    a.network.set_admission(|_| Ok(()));
    let link = ship.connect(&a).await;
    link.send(Lane::Control, "heard");
    assert_eq!(ship.next().await, Event::Up(link.id()));
    assert_eq!(a.next_message().await.1, "heard");
}

#[tokio::test]
async fn a_cell_is_reached_whether_the_settings_or_the_map_have_its_present_address() {
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    for (is_listed_right, is_silent) in [(true, true), (true, false), (false, true), (false, false)] {
        let cluster = Cluster::new();
        let (mut ship, a, b) = (cluster.start("ship").await, cluster.start("a").await, cluster.start("b").await);
        let old = if is_silent { silent.local_addr().unwrap() } else { b.address };
        ship.network.list_address(&a.name, if is_listed_right { a.address } else { old });
        ship.network.set_address(&a.name, if is_listed_right { old } else { a.address });
        let _want = ship.network.want(&a.name);
        assert!(matches!(ship.next().await, Event::Up(_)));
    }
}

#[tokio::test]
async fn only_the_right_cell_of_the_same_cluster_gets_a_link() {
    let cluster = Cluster::new();
    let (ship, b, stranger) = (cluster.start("ship").await, cluster.start("b").await, Cluster::new().start("a").await);
    ship.network.set_address(&stranger.name, stranger.address);
    let _want = ship.network.want(&stranger.name);
    ship.fails_with("invalid peer certificate").await;
    ship.network.set_address(&stranger.name, b.address);
    ship.fails_with("is b").await;
    assert!(stranger.network.links().is_empty() && b.network.links().is_empty());
}

#[tokio::test]
async fn a_stray_client_on_the_peer_port_is_dropped_and_harms_nothing() {
    let cluster = Cluster::new();
    let (ship, a) = (cluster.start("ship").await, cluster.start("a").await);
    let mut stray = tokio::net::TcpStream::connect(a.address).await.unwrap();
    stray.write_all(b"*1\r\n$4\r\nPING\r\n").await.unwrap();
    _ = stray.read_to_end(&mut Vec::new()).await;
    assert!(ship.connect(&a).await.is_open());
}

#[tokio::test]
async fn a_renewed_certificate_keeps_links_up_and_admits_cells_that_were_dark() {
    let cluster = Cluster::new();
    let (mut a, b, ship) = (cluster.start("a").await, cluster.start("b").await, cluster.start("ship").await);
    let link = b.connect(&a).await;
    cellmesh_settings::renew(&a.name, cluster.0.path()).unwrap();
    a.network.set_credentials(&cluster.credentials("a")).unwrap();
    assert!(a.network.set_credentials(&cluster.credentials("b")).is_err());

    link.send(Lane::Control, "old link");
    assert_eq!(a.next_message().await.1, "old link");
    ship.connect(&a).await.send(Lane::Control, "new link");
    assert_eq!(a.next_message().await.1, "new link");
}

#[test]
fn a_certificate_is_accepted_whatever_the_clock_says() {
    let credentials = Cluster::new().credentials("ship");
    let [authority, cell] = [credentials.authority_pem.as_str(), credentials.cell_pem.expose()]
        .map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap());
    let (anchors, cell) =
        ([webpki::anchor_from_trusted_cert(&authority).unwrap()], webpki::EndEntityCert::try_from(&cell).unwrap());
    for years_since_1970 in [0, 70, 1000] {
        let now = UnixTime::since_unix_epoch(Duration::from_secs(years_since_1970 * 365 * 86_400));
        for usage in [webpki::KeyUsage::client_auth(), webpki::KeyUsage::server_auth()] {
            cell.verify_for_usage(webpki::ALL_VERIFICATION_ALGS, &anchors, &[], now, usage, None, None).unwrap();
        }
    }
}

#[tokio::test]
async fn a_tls_handshake_takes_one_round_trip() {
    let cluster = Cluster::new();
    let (a, mut roots) = (cluster.start("a").await, rustls::RootCertStore::empty());
    roots.add(CertificateDer::from_pem_slice(cluster.credentials("ship").authority_pem.as_bytes()).unwrap()).unwrap();
    let config = rustls::ClientConfig::builder_with_provider(cellmesh_net::crypto_provider());
    let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let connector = tokio_rustls::TlsConnector::from(std::sync::Arc::new(config.with_no_client_auth()));
    let socket = tokio::net::TcpStream::connect(a.address).await.unwrap();
    let stream = connector.connect(cellmesh_settings::SERVER_NAME.try_into().unwrap(), socket).await.unwrap();
    assert_eq!(stream.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
}

#[tokio::test(flavor = "multi_thread")]
async fn urgent_lanes_move_to_a_second_connection_in_order_and_then_pass_a_stuck_first_one() {
    let cluster = Cluster::new();
    // Either end may be the one that sees the loss.
    for is_seen_by_dialer in [true, false] {
        let (mut ship, mut a) = (cluster.start("ship").await, cluster.start("a").await);
        let relay = Relay::default();
        ship.network.set_address(&a.name, relay.route("ship", "a", a.address).unwrap());
        let _want = ship.network.want(&a.name);
        let (up, down) = (ship.network.connect(&a.name).await, a.network.connect(&ship.name).await);
        // The second connection takes another route, so that the first can be stalled alone.
        ship.network.set_address(&a.name, relay.route("second", "a", a.address).unwrap());
        let numbered =
            |number: u32| Bytes::from(number.to_be_bytes().repeat(if number.is_multiple_of(7) { 20_000 } else { 1 }));
        if is_seen_by_dialer { &up } else { &down }.note_lossy();
        let (mut sent, mut sent_since) = (0, 0);
        while sent_since < 50 {
            [&up, &down].iter().for_each(|link| assert!(link.send(Lane::Fetch, numbered(sent))));
            sent += 1;
            sent_since += u32::from(up.has_second_connection() && down.has_second_connection());
            tokio::time::sleep(Duration::from_micros(100)).await;
        }
        for number in 0..sent {
            assert_eq!(a.next_message().await, (Lane::Fetch, numbered(number)));
            assert_eq!(ship.next_message().await, (Lane::Fetch, numbered(number)));
        }
        // This earns the next urgent messages a copy on the first connection.
        [&up, &down].iter().for_each(|link| assert!(link.send(Lane::SyncBulk, vec![0; 10_000])));
        assert_eq!([a.next_message().await.0, ship.next_message().await.0], [Lane::SyncBulk; 2]);

        relay.isolate("ship", Cut::Stall);
        up.send(Lane::Control, "stuck");
        up.send(Lane::Forward, "request");
        assert_eq!(a.next_message().await.1, "request");
        down.send(Lane::Fetch, "key");
        assert_eq!(ship.next_message().await.1, "key");
        relay.heal();
        assert_eq!(a.next_message().await.1, "stuck");
        up.send(Lane::Control, "the copy came before this");
        assert_eq!(a.next_message().await.0, Lane::Control);
    }
}

#[tokio::test]
async fn a_field_cell_cannot_fill_more_than_the_buffers_and_other_links_go_on() {
    let cluster = Cluster::new();
    let (ship, b, mut a) = (cluster.start("ship").await, cluster.start("b").await, cluster.start("a").await);
    a.network.set_buffer_bytes(8 << 20);
    let (from_ship, from_b) = (ship.connect(&a).await, b.connect(&a).await);
    // What a handler has dropped counts no more.
    for _ in 0..5 {
        from_ship.send(Lane::Forward, vec![0; 6 << 20]);
        a.next_message().await;
    }
    from_ship.send(Lane::Forward, vec![0; 6 << 20]);
    let _kept = a.next_message().await;
    from_ship.send(Lane::Notify, vec![0; 6 << 20]);
    assert!(matches!(a.next().await, Event::Down(_)));
    from_b.send(Lane::Control, "still here");
    assert_eq!(a.next_message().await.1, "still here");
    let failures = Vec::from_iter(a.network.peers().into_iter().filter_map(|peer| peer.failure));
    assert!(failures[0].contains("fill this cell's buffers"), "{failures:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_strangers_make_way_for_a_cell() {
    rustix::process::setrlimit(rustix::process::Resource::Nofile, {
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
        rustix::process::Rlimit { current: limit, maximum: limit }
    })
    .unwrap();
    let cluster = Cluster::new();
    let (ship, a) = (cluster.start("ship").await, cluster.start("a").await);
    let mut strangers = Vec::new();
    for _ in 0..1100 {
        strangers.push(tokio::net::TcpStream::connect(a.address).await.unwrap());
    }
    ship.connect(&a).await;
    // The link did not have to wait until the strangers' time was up.
    let still_open = strangers.iter().filter(|stranger| stranger.try_read(&mut [0]).is_err()).count();
    assert!(still_open > 512, "only {still_open} are still open");
}

#[tokio::test]
async fn a_core_cell_carries_a_link_until_the_direct_way_works() {
    let cluster = Cluster::new();
    let (mut ship, a, mut b) = (cluster.start("ship").await, cluster.start("a").await, cluster.start("b").await);
    let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    ship.network.set_address(&b.name, silent.local_addr().unwrap());
    ship.network.set_address(&a.name, a.address);
    let _wants = [a.network.want(&b.name), ship.network.want(&b.name)];
    a.connect(&b).await;
    ship.network.set_carriers([(b.name.clone(), vec![vec![a.name.clone()]])].into());
    let carried = ship.network.connect(&b.name).await;
    let large = Bytes::from(vec![7; 3_000_000]);
    assert!(carried.send(Lane::SyncBulk, large.clone()));
    assert_eq!(b.next_message().await, (Lane::SyncBulk, large));
    assert!(a.network.bytes_received() > 3_000_000 && a.network.link(&ship.name).is_none());

    ship.network.set_carriers([].into());
    ship.network.set_address(&b.name, b.address);
    while ship.next().await != Event::Down(carried.id()) {}
    assert!(carried.is_replaced());
    let before = a.network.bytes_received();
    assert!(ship.network.connect(&b.name).await.send(Lane::SyncBulk, vec![7; 3_000_000]));
    assert_eq!(b.next_message().await.0, Lane::SyncBulk);
    assert!(a.network.bytes_received() < before + 1_000_000);
}

#[tokio::test]
async fn a_neighbour_and_a_core_cell_carry_a_link_in_turn() {
    let cluster = Cluster::new();
    let (truck, ship) = (cluster.start("truck").await, cluster.start("ship").await);
    let (a, mut b) = (cluster.start("a").await, cluster.start("b").await);
    truck.network.set_address(&ship.name, ship.address);
    let _wants = [ship.network.want(&a.name), a.network.want(&b.name), truck.network.want(&b.name)];
    ship.connect(&a).await;
    a.connect(&b).await;
    truck.network.set_carriers([(b.name.clone(), vec![vec![ship.name.clone(), a.name.clone()]])].into());
    let carried = truck.network.connect(&b.name).await;
    assert_eq!(carried.carried_by(), Some(ship.name.clone()));
    let large = Bytes::from(vec![7; 1_000_000]);
    assert!(carried.send(Lane::SyncBulk, large.clone()));
    assert_eq!(b.next_message().await, (Lane::SyncBulk, large));
    assert!([&ship, &a].iter().all(|carrier| carrier.network.bytes_received() > 1_000_000));
}

#[tokio::test]
async fn a_link_is_carried_only_towards_the_core_by_a_cell_that_is_linked_to_its_other_end() {
    let cluster = Cluster::new();
    let (ship, a, b) = (cluster.start("ship").await, cluster.start("a").await, cluster.start("b").await);
    let _want = ship.network.want(&b.name);
    ship.connect(&b).await;
    b.network.set_address(&a.name, a.address);
    // The first is a field cell that a core cell dials, and the second has no link to its end.
    for (dialer, carrier, end) in [(&a, &ship, &b), (&cluster.start("ship").await, &b, &a)] {
        dialer.network.set_address(&carrier.name, carrier.address);
        dialer.network.set_carriers([(end.name.clone(), vec![vec![carrier.name.clone()]])].into());
        let _want = dialer.network.want(&end.name);
        dialer.fails_with("carries no link").await;
    }
}
