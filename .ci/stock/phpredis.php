<?php
// phpredis stays in step while every server is paused. Usage: php phpredis.php PORT SERVER_PID...
declare(strict_types=1);

function connect(int $database): Redis
{
    $redis = new Redis();
    $redis->connect('127.0.0.1', (int) $_SERVER['argv'][1], 10, null, 0, 10);
    $redis->auth(getenv('REDISCLI_AUTH'));
    if ($database !== 0) {
        $redis->select($database);
    }
    return $redis;
}

function signal_servers(string $signal): void
{
    exec("kill -$signal " . implode(' ', array_slice($_SERVER['argv'], 2)));
    sleep(1);
}

function check(bool $holds, string $what): void
{
    if (!$holds) {
        signal_servers('CONT');
        exit(fwrite(STDERR, "not so: $what\n") ? 1 : 2);
    }
}

/** What a call gives, or null if it raises. */
function attempt(callable $call): mixed
{
    try {
        return $call();
    } catch (RedisException) {
        return null;
    }
}

/** The usual loop. It calls `$meanwhile` after each page. */
function scan_all(Redis $redis, callable $meanwhile): array
{
    [$cursor, $found] = [null, []];
    while (($page = $redis->scan($cursor)) !== false) {
        array_push($found, ...$page);
        $meanwhile();
    }
    return $found;
}

function check_in_step(Redis $redis, string $what): void
{
    check($redis->echo('first') === 'first' && $redis->echo('second') === 'second', "in step after $what");
}

$items = array_fill_keys(array_map(fn ($number) => "product:$number", range(1, 1500)), 'stocked');
[$redis, $scanner, $other_database] = [connect(0), connect(0), connect(1)];
check($redis->mset($items) && $other_database->mset($items), 'the items are saved');

check($redis->watch('count'), 'the counter is watched');
$redis->multi()->incr('count');
signal_servers('STOP');
check(!is_array(attempt(fn () => $redis->exec())), 'the transaction fails');
if (str_starts_with((string) $redis->getLastError(), 'UNKNOWN')) {
    check(attempt(fn () => $redis->watch('count')) === null, 'the next watch raises');
}
$redis->unwatch();
check_in_step($redis, 'a watched transaction');

$calls = [
    'MGET' => fn () => $redis->mget(array_keys($items)),
    'MSET' => fn () => $redis->mset($items),
    'DEL' => fn () => $redis->del(array_keys($items)),
    'a pipelined transaction' => fn () => $redis->pipeline()->multi()->mset($items)->exec()->exec()[0],
];
foreach ($calls as $what => $call) {
    $result = attempt($call);
    check(!$result, "$what fails, but it gave " . substr(json_encode($result), 0, 200));
    check_in_step($redis, $what);
}

check(attempt(fn () => scan_all($scanner, fn () => null)) === null, 'a scan of database 0 raises');
$pages = 0;
$found = scan_all($other_database, function () use (&$pages) {
    if (++$pages === 1) {
        signal_servers('CONT');
    }
});
check(count($found) === count($items), 'a scan of another database finds every key');
check_in_step($other_database, 'a scan');
echo "in step\n";
