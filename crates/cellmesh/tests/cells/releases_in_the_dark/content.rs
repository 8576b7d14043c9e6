//! What the archives hold. A release that stores something new adds a part.

/// What the archives of one release and of all later ones hold. Commands stand one to a line.
pub struct Part {
    since: [u32; 2],
    /// Run at the depot, and synced before the cells part.
    pub shared: &'static str,
    /// These two run twice in the dark, with 1 and then 2 for `{step}`.
    pub at_ship: &'static str,
    pub at_depot: &'static str,
    /// A read, its reply at the ship in the dark, and its reply at both cells after the merge.
    pub reads: &'static [(&'static str, &'static str, &'static str)],
}

pub fn parts_of(release: &str) -> impl Iterator<Item = &'static Part> {
    let numbers: Vec<u32> = release.split('.').flat_map(str::parse).collect();
    let parts = [&FIRST, &STOCK, &QUEUES_AND_SETTINGS, &METERED, &ANNEXES, &FINAL_REMOVALS, &STUBS_AND_REPLAYS];
    parts.into_iter().filter(move |part| part.since[..] <= numbers[..])
}

const FIRST: Part = Part {
    since: [0, 1],
    shared: r#"MSET fuel 100 left x reset 10 permit x
        MSET ship-removes:1 x ship-removes:2 x depot-removes:1 x depot-removes:2 x
        SADD crew ana gone-1 gone-2
        HSET bays free 5
        ZADD urgent 2 water
        JSON.SET shipment $ {"count":1,"stops":["port"]}
        ZADD queue {members}"#,
    at_ship: "INCRBY fuel {step}0
        DEL reset ship-removes:{step}
        MSET note:{step} ship photo:{step} {photo}
        SREM crew gone-{step}
        SADD crew ship-{step}
        HINCRBY bays free 1
        ZINCRBY urgent 1 water
        EDGE.ADD routes port camp-{step} {step}
        JSON.NUMINCRBY shipment $.count 1
        JSON.ARRAPPEND shipment $.stops {step}
        EXPIREAT permit 900000000{step}
        ZREM queue 0000{step}
        MESH ONCE order-{step} INCRBY orders 5",
    at_depot: "INCRBY fuel {step}000
        INCRBY reset {step}
        DEL depot-removes:{step}
        SET depot:{step} depot
        SADD crew depot-{step}
        HINCRBY bays free 10
        ZINCRBY urgent 10 water
        JSON.NUMINCRBY shipment $.count 10
        ZREM queue 0010{step}",
    reads: &[
        ("GET fuel", "130", "3130"),
        ("GET reset", "nil", "3"),
        ("MGET note:1 note:2", "[ship, ship]", "[ship, ship]"),
        ("MGET depot:1 depot:2", "[nil, nil]", "[depot, depot]"),
        ("EXISTS ship-removes:1 ship-removes:2", "0", "0"),
        ("EXISTS depot-removes:1 depot-removes:2", "2", "0"),
        ("SMEMBERS crew", "[ana, ship-1, ship-2]", "[ana, depot-1, depot-2, ship-1, ship-2]"),
        ("HGETALL bays", "[free, 7]", "[free, 27]"),
        ("ZRANGE urgent 0 -1 WITHSCORES", "[water, 4]", "[water, 24]"),
        ("EDGE.OUT routes port", "[[camp-1, 1], [camp-2, 2]]", "[[camp-1, 1], [camp-2, 2]]"),
        ("JSON.GET shipment", r#"{"count":3,"stops":["port",1,2]}"#, r#"{"count":23,"stops":["port",1,2]}"#),
        ("EXPIRETIME permit", "9000000002", "9000000002"),
        ("ZCARD queue", "32998", "32996"),
        ("ZRANK queue 20000", "19998", "19996"),
        ("MESH ONCE order-1 INCRBY orders 5", "5", "5"),
        ("MESH ONCE order-2 INCRBY orders 5", "10", "10"),
        ("GET orders", "10", "10"),
        ("MGET carried left", "[yes, nil]", "[yes, nil]"),
    ],
};

const STOCK: Part = Part {
    since: [0, 3],
    shared: "STOCK.ADD blankets 100
        STOCK.GIVE blankets field-1 40",
    at_ship: "STOCK.TAKE blankets 5",
    at_depot: "",
    reads: &[("STOCK.SHARES blankets", "[*, 60, field-1, 30]", "[*, 60, field-1, 30]")],
};

/// The `report`s are mostly zeros, so they are stored squeezed.
const QUEUES_AND_SETTINGS: Part = Part {
    since: [0, 6],
    shared: "ACL SETUSER clerk on >ledger ~fuel +@read
        ACL SETUSER leaver on >ledger
        ACL DELUSER leaver
        MESH FLUSH OFF
        MESH PRIORITY {stock} 10
        FT.CREATE crates ON HASH PREFIX 1 crate: SCHEMA site TAG weight NUMERIC SORTABLE note TEXT place GEO
        FT.CREATE shipments ON JSON PREFIX 1 shipment SCHEMA $.count AS count NUMERIC
        HSET crate:0 site port weight 5 note tents place 39.6,-4
        XADD events 10-0 from port
        XADD events 20-0 from port
        XADD events 30-0 from port
        XGROUP CREATE events clerks 0
        XREADGROUP GROUP clerks ana STREAMS events >
        RPUSH jobs taken-1 taken-2 load",
    at_ship: "HSET crate:{step} site ship weight {step} note water place 41,-4
        XADD events 4{step}-0 from ship
        XACK events clerks {step}0-0
        LREM jobs 1 taken-{step}
        RPUSH jobs ship-{step}
        GEOADD sites 4{step} -4 ship-{step}
        SETRANGE report:{step} 20000 end",
    at_depot: "HINCRBY crate:0 weight 10
        XADD events {step}00-0 from depot
        LPUSH jobs depot-{step}",
    reads: &[
        ("ACL USERS", "[clerk, default]", "[clerk, default]"),
        ("AUTH clerk ledger", "OK", "OK"),
        ("FT.SEARCH crates @site:{ship} NOCONTENT SORTBY weight", "[2, crate:1, crate:2]", "[2, crate:1, crate:2]"),
        ("FT.SEARCH crates tents RETURN 1 weight", "[1, crate:0, [weight, 5]]", "[1, crate:0, [weight, 25]]"),
        ("FT.SEARCH crates '@place:[39.6 -4 9 km]' NOCONTENT", "[1, crate:0]", "[1, crate:0]"),
        ("FT.SEARCH shipments '@count:[20 30]' NOCONTENT", "[0]", "[1, shipment]"),
        ("XLEN events", "5", "7"),
        ("XRANGE events 42 42", "[[42-0, [from, ship]]]", "[[42-0, [from, ship]]]"),
        ("XPENDING events clerks", "[1, 30-0, 30-0, [[ana, 1]]]", "[1, 30-0, 30-0, [[ana, 1]]]"),
        ("LRANGE jobs 0 -1", "[load, ship-1, ship-2]", "[depot-2, depot-1, load, ship-1, ship-2]"),
        ("GEOSEARCH sites FROMLONLAT 42 -4 BYRADIUS 9 km", "[ship-2]", "[ship-2]"),
        ("GETRANGE report:1 20000 -1", "end", "end"),
        ("GETRANGE report:2 20000 -1", "end", "end"),
    ],
};

const METERED: Part = Part {
    since: [0, 7],
    shared: "MESH LIMIT field-1 DAILY 500MB MINPRIORITY 10",
    at_ship: "",
    at_depot: "",
    reads: &[("MESH LIMIT field-1", LIMITS, LIMITS)],
};

const LIMITS: &str = r#"{"bytes_per_second":null,"daily_bytes":500000000,"min_priority":10,"knowledge_entries":null}"#;

/// Elements that name their jobs, a trim that spares late entries, groups that were set, and tokens of pops and scripts.
const ANNEXES: Part = Part {
    since: [0, 7],
    shared: "RPUSH berths north south east
        XADD log 100-0 from port
        XADD log 200-0 from port
        XGROUP CREATE log mates 0
        XREADGROUP GROUP mates ana STREAMS log >
        XACK log mates 100-0 200-0
        XADD watch 10-0 from port
        XADD watch 20-0 from port
        XGROUP CREATE watch mates $",
    at_ship: "HSET task:haul-{step} load water
        RPUSH tasks haul-{step}
        XADD log 30{step}-0 from ship
        MESH ONCE berth-{step} LPOP berths
        MESH ONCE script-{step} EVAL return(redis.call(ARGV[1],ARGV[2])) 1 tasks INCR runs",
    at_depot: "XADD log {step}000-0 from depot
        XTRIM log MAXLEN 1
        XGROUP SETID watch mates 10-0",
    reads: &[
        ("LRANGE tasks 0 -1", "[haul-1, haul-2]", "[haul-1, haul-2]"),
        ("XRANGE log 301 301", "[[301-0, [from, ship]]]", "[[301-0, [from, ship]]]"),
        ("XLEN log", "4", "3"),
        ("MESH ONCE berth-1 LPOP berths", "north", "north"),
        ("LRANGE berths 0 -1", "[east]", "[east]"),
        ("MESH ONCE script-2 EVAL return(redis.call(ARGV[1],ARGV[2])) 1 tasks INCR runs", "2", "2"),
        ("GET runs", "2", "2"),
    ],
};

/// Each of the other cell's writes would outlive a plain removal.
const FINAL_REMOVALS: Part = Part {
    since: [0, 8],
    shared: "MSET bridge:1 open bridge:2 open ford:1 open ford:2 open
        HSET roads east open road-1 open road-2 open
        SADD drivers ana driver-1 driver-2
        ZADD needs 1 water 1 need-1 1 need-2
        EDGE.ADD lanes port camp 9
        EDGE.ADD lanes port camp-1 1
        EDGE.ADD lanes port camp-2 2",
    at_ship: "MESH FINAL DEL bridge:{step}
        SET ford:{step} flooded
        MESH FINAL HDEL roads road-{step}
        MESH FINAL SREM drivers driver-{step}
        MESH FINAL ZREM needs need-{step}
        MESH FINAL EDGE.DEL lanes port camp-{step}",
    at_depot: "SET bridge:{step} busy
        MESH FINAL DEL ford:{step}
        HSET roads road-{step} busy
        SADD drivers driver-{step}
        ZADD needs 5 need-{step}
        EDGE.ADD lanes port camp-{step} 5",
    reads: &[
        ("EXISTS bridge:1 bridge:2", "0", "0"),
        ("MGET ford:1 ford:2", "[flooded, flooded]", "[nil, nil]"),
        ("HGETALL roads", "[east, open]", "[east, open]"),
        ("SMEMBERS drivers", "[ana]", "[ana]"),
        ("ZRANGE needs 0 -1", "[water]", "[water]"),
        ("EDGE.OUT lanes port", "[[camp, 9]]", "[[camp, 9]]"),
    ],
};

/// A counter that is reset in each run, a first deadline, deleted entries, replayed and remade groups, and a ship's pops.
const STUBS_AND_REPLAYS: Part = Part {
    since: [0, 8],
    shared: "INCRBY meals 7
        XADD manifest 10-0 from port
        XADD manifest 20-0 from port
        XADD manifest 30-0 from port
        XADD manifest 40-0 from port
        XGROUP CREATE manifest loaders 0
        XREADGROUP GROUP loaders ana STREAMS manifest >
        XGROUP CREATE manifest guards 0
        XREADGROUP GROUP guards ana STREAMS manifest >
        XADD cargo 10-0 from port
        XGROUP CREATE cargo loaders 0
        RPUSH boats first second third
        ZADD cranes 1 first 2 second 3 third",
    at_ship: "INCRBY meals 100
        DEL meals
        INCRBY meals {step}
        INCR calls:{step}
        EXPIREAT calls:{step} 9000000000
        XACK manifest loaders 40-0
        XGROUP SETID manifest loaders 30-0
        XREADGROUP GROUP loaders ben STREAMS manifest >
        XGROUP DESTROY manifest guards
        XGROUP CREATE manifest guards $
        XADD cargo 2{step}-0 from ship
        XADD cargo 2{step}-1 from ship
        XDEL cargo 2{step}-0
        LPOP boats
        ZPOPMIN cranes",
    at_depot: "INCRBY meals {step}0
        INCR calls:{step}
        XADD manifest {step}00-0 from depot
        XDEL manifest 20-0
        XACK manifest loaders 10-0 20-0 30-0 40-0",
    reads: &[
        ("GET meals", "2", "32"),
        ("MGET calls:1 calls:2", "[1, 1]", "[2, 2]"),
        ("XLEN manifest", "4", "5"),
        ("XPENDING manifest loaders", "[4, 10-0, 40-0, [[ana, 3], [ben, 1]]]", "[1, 40-0, 40-0, [[ben, 1]]]"),
        ("XPENDING manifest guards", "[0, nil, nil, nil]", "[0, nil, nil, nil]"),
        ("XLEN cargo", "3", "3"),
        ("LRANGE boats 0 -1", "[third]", "[third]"),
        ("ZRANGE cranes 0 -1", "[third]", "[third]"),
    ],
};
