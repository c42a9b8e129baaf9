"""Connections that go idle or are given up, against a stand-in for a node that the test drives."""

import socket
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from escrow_client import AccountPage, Client, Problem

PAGE = b'HTTP/1.1 200 OK\r\nContent-Length: 16\r\n\r\n{"accounts": []}'

STAMPED = b'HTTP/1.1 200 OK\r\nEscrow-Stamp: %b\r\nContent-Length: 12\r\n\r\n{"units": 5}'


class Connections(unittest.TestCase):
    def setUp(self) -> None:
        self.node = socket.create_server(("127.0.0.1", 0))
        self.addCleanup(self.node.close)
        self.node.settimeout(60)
        self.sites = {"iad": [f"http://127.0.0.1:{self.node.getsockname()[1]}"]}
        self.caller = ThreadPoolExecutor()
        self.addCleanup(self.caller.shutdown)

    def take_request(self) -> socket.socket:
        connection = self.node.accept()[0]
        self.addCleanup(connection.close)
        connection.settimeout(60)
        connection.recv(10_000)
        return connection

    def test_an_attempt_that_is_given_up_is_reset_so_that_it_is_not_resent(self) -> None:
        call = self.caller.submit(Client(self.sites, timeout_s=2).unfreeze, "acme")
        connection = self.take_request()
        connection.sendall(STAMPED % b"first")
        self.assertRegex(connection.recv(10_000), b"^DELETE ")
        self.assertIsInstance(call.result(), Problem)
        self.assertRaises(ConnectionResetError, connection.recv, 1)

    def test_a_write_carries_a_stamp_of_its_node_and_its_own_time_limit(self) -> None:
        with Client(self.sites) as escrow:
            call = self.caller.submit(escrow.set_threshold, "acme", 5)
            connection = self.take_request()
            connection.sendall(STAMPED % b"first")
            self.assertRegex(connection.recv(10_000), rb"(?s)^PUT .*Escrow-Stamp: first; within=\d{1,4}\r")
            connection.sendall(STAMPED % b"second")
            self.assertTrue(call.result())

    def test_a_connection_that_the_node_has_closed_costs_no_retry(self) -> None:
        with Client(self.sites) as escrow:
            budget = escrow._router.sites["iad"]._budgets["alone"]
            for _ in range(2):
                call = self.caller.submit(escrow.accounts, "iad")
                connection = self.take_request()
                connection.sendall(PAGE)
                connection.close()
                self.assertEqual(call.result(), AccountPage([]))
            self.assertEqual(budget._retries, 100)

    def test_a_connection_that_took_a_whole_attempt_serves_the_next(self) -> None:
        connect = socket.create_connection

        def after_a_dead_address(address: tuple[str, int], timeout_s: float, _source: None) -> socket.socket:
            time.sleep(timeout_s)
            return connect(address, timeout_s)

        with mock.patch("socket.create_connection", after_a_dead_address), Client(self.sites) as escrow:
            call = self.caller.submit(escrow.accounts, "iad")
            connection = self.take_request()
            connection.settimeout(0.1)
            self.assertRaises(TimeoutError, connection.recv, 1)
            connection.sendall(PAGE)
            self.assertEqual(call.result(), AccountPage([]))

    def test_a_read_outwaits_a_node_that_waits_for_a_leader(self) -> None:
        with Client(self.sites) as escrow:
            call = self.caller.submit(escrow.accounts, "iad")
            connection = self.take_request()
            connection.settimeout(2)
            self.assertRaises(TimeoutError, connection.recv, 1)
            connection.sendall(PAGE)
            self.assertEqual(call.result(), AccountPage([]))

    def test_an_answer_that_trickles_in_holds_no_call_past_its_time(self) -> None:
        for start in b"HTTP/1.1 200 OK\r\nPadding: ", b"HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n":
            call = self.caller.submit(Client(self.sites, timeout_s=1).accounts, "iad")
            with self.subTest(start), self.take_request() as connection, self.assertRaises(ConnectionError):
                connection.sendall(start)
                for _ in range(200):
                    time.sleep(0.05)
                    connection.sendall(b" ")
            self.assertIsInstance(call.result(), Problem)

    def test_a_far_nodes_handshake_and_stamp_leave_a_write_its_time(self) -> None:
        with Client(self.sites) as escrow:
            call = self.caller.submit(escrow.set_threshold, "acme", 5)
            connection = self.take_request()
            time.sleep(0.6)  # The way there and back.
            connection.sendall(STAMPED % b"first")
            self.assertIn(b"Escrow-Stamp: first; within=1500\r", connection.recv(10_000))
            connection.sendall(STAMPED % b"second")
            self.assertTrue(call.result())
